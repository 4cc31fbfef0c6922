# D60: PLINK 1.9's aligned tables were refused as sample lists

Status: fixed.

- **Found by** a model that tested the clients, with `.imiss` and `.het` files of PLINK 1.9.
- **Symptom.** `-S` failed with `unknown sample "FID  IID ..."`.
- **Cause.** The `FID IID` header was recognized only at the start of the line, and PLINK aligns it to the right.
- **Fix.** Leading spaces are skipped.
- **Test.** `test_aligned_plink_table_is_accepted`.
- **Cost.** None.

**Regression tests.**

- `tests/cluster/test_sample_lists.py::test_aligned_plink_table_is_accepted`
