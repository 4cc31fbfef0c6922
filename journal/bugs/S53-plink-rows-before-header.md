# S53: PLINK rows above a header with tabs were dropped as a title

Status: fixed.

- **Found by** a model that reviewed the fix of [S49](S49-rows-before-header-are-dropped.md).
- **Symptom.** With `0 S1` above a tab-separated `#FID IID`, or above a header of 300 columns, `withdraw -S` exited with 0 and left S1 readable.
- **Cause.** At another separator only the first cell was looked up, and a wide header used up the 256 lookups.
- **Fix.** At every separator, a title's first cell and that of the sample column are looked up, whatever their number. Its other words no longer are,
  except the second ([S55](S55-plink-rows-before-iid-header.md)).
- **Test.** `test_plink_rows_before_tab_header_are_not_dropped`, also with `--wide`.
- **Cost.** A title that has a stored sample's name in one of those two positions is refused.

**Regression tests.**

- `tests/cluster/test_sample_lists.py::test_plink_rows_before_tab_header_are_not_dropped`
