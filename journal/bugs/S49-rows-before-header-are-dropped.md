# S49: sample rows above a header were dropped as a title

Status: fixed.

- **Found by** a model that tested the clients.
- **Symptom.** After `cat a.csv b.csv`, where only the second file had a header, or a `sort` of PLINK lists, `withdraw -S -` exited with 0 and left
  up to 10 listed samples readable. `-S ^FILE` did not exclude them.
- **Cause.** A title is refused if it holds a stored sample's name. Without a `*.csv` path it was split only at tabs, although a header is also
  found with commas, semicolons or spaces. So `S1,2026-01-05` was looked up whole.
- **Fix.** A title's cells at the rows' separator are looked up too, and its first cell at each other separator.
  [S53](S53-plink-rows-before-header.md) completes that.
- **Rejected.** Looking up every word would refuse the title "Samples of week 7" in a store with numeric names.
- **Test.** `test_rows_before_header_are_not_dropped`, also with `--plink` and `--one-column`.
- **Cost.** A title whose first word is a stored sample's name is refused.

**Regression tests.**

- `tests/cluster/test_sample_lists.py::test_rows_before_header_are_not_dropped`
