# D99: `withdraw()` refuses an unnamed series of Polars

Status: fixed.

- **Found by** a model that reviewed the fix of L89, which caused it.
- **Symptom.** `withdraw(polars.Series(["a"]))` raised `InvalidArgumentError` for the column name `''`.
- **Cause.** Only `None` counted as no name.
- **Fix.** So does the empty name. Another model found that Polars 2 generates `column_0` where Polars 1 has `column_1`; both count.
- **Cost.** None.

**Regression test.**

- `tests/python/test_variant_frames.py::test_first_name_that_resembles_a_header_is_not_lost`
