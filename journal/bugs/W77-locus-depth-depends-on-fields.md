# W77: DP and GQ from a locus are lost in a query without GT

Status: fixed.

- **Found by** a model that tested the fix of W75.
- **How it showed.** `read()` had DP=30 inside a locus, and `open_dataset()` -1.
- **Cause.** That of W76: the scan did not read GT for such a batch, so no sample counted as covered.
- **Fix.** That of W76.
- **Tests.** `test_locus_depth_is_independent_of_fields`, seen to fail without the fix.

**Regression tests.**

- `tests/python/test_dataset_equals_read.py::test_locus_depth_is_independent_of_fields`
