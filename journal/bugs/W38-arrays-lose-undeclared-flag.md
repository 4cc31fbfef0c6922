# W38: Arrays lose an undeclared INFO flag

**Found by** the model that tested the part clients.

**How it showed.** `view` returned `IMPUTED` and `.`, but `variant_IMPUTED` was `"."` in both rows.

**Cause.** Ingest declares an undeclared key as a String, and the arrays wrote a pair without a value as missing.

**Fix.** A String key without a value is `""`. Declaring such keys as flags would not help stored batches, and a later
record may give the key a value.

**Test.** `tests/python/test_valueless_info.py`, for `read` and Dask, with one and two batches. **Cost.** None measured.

**Regression tests.**

- `tests/python/test_command_line_parity.py::test_arrays_keep_undeclared_flag`
