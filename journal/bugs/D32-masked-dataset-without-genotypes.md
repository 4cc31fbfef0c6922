# D32: A masked dataset without GT reports a withdrawal

- **Found by** the model that tested the part `values`.
- **How it shows.** With `min_dp` and a batch of only DS and DP, `read` succeeded, and each chunk raised `ConflictError`.
- **Cause.** A chunk's query named its own field, and a mask needs GT among the named fields.
- **Fix.** Such a chunk names no fields, as the dataset's own query does.
- **Test.** The regression test below.

**Regression tests.**

- `tests/python/test_dataset_equals_read.py::test_masked_dosages`
