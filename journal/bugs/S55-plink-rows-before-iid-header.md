# S55: PLINK rows above a header without FID were dropped as a title

Status: fixed.

- **Found by** a model that reviewed the fix of [S53](S53-plink-rows-before-header.md).
- **Symptom.** With `0 S1` above plink2's `#IID SEX`, `withdraw -S` exited with 0 and left S1 readable.
- **Cause.** The title's sample was in neither the first column nor the header's sample column.
- **Fix.** The second cell, where PLINK's files without a header have the sample, is always looked up.
- **Test.** `test_plink_rows_before_iid_header_are_not_dropped`.
- **Cost.** A title such as "Week 7" is refused if a sample is named 7.

**Regression tests.**

- `tests/cluster/test_sample_lists.py::test_plink_rows_before_iid_header_are_not_dropped`
