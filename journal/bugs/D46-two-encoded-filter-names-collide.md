# D46: Two encoded FILTER names collide

Status: fixed.

- **Found by** the model that tested the part `backlog`.
- **How it shows.** With the filters `5<DP<9` and `5%3CDP<9`, bcftools cannot read the BCF of `view`.
- **Cause.** D31's fix compared an encoded name with the stored names, but not with the other encoded ones.
- **Fix.** It is compared with both.
- **Test.** `test_two_encoded_filter_names_stay_distinct`, which fails on 4bd8e9a.

**Regression tests.**

- `tests/cluster/test_output_values.py::test_two_encoded_filter_names_stay_distinct`
