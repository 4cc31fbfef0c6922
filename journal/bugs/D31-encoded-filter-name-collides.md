# D31: An encoded FILTER name collides with a stored one

- **Found by** the model that tested the part `values`.
- **How it shows.** With `QD<2` in one batch and `QD%3C2` in another, bcftools could not read the BCF.
- **Cause.** The fix of D7 gave both the same name, with two indexes.
- **Fix.** The encoded name gets underscores until it is unique.
- **Test.** The regression test below.

**Regression tests.**

- `tests/cluster/test_output_values.py::test_encoded_filter_name_gives_valid_bcf`
