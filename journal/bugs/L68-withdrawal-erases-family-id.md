# L68: `withdraw -S` of a `.fam` row erases the person whom the family is named after

Status: fixed.

- **Found** by a model that tested 59e34c3b.
- **Symptom.** The row `P17 P17_mother 0 0 2 -9` erased P17 if the mother was not stored.
- **Cause.** The stored names decided whether column 1 or 2 held the samples, and column 1 was the default.
- **Fix.** Only the shape and the suffix of a file decide its column, in every command. `withdraw` takes one name per line, a named column,
  or a PLINK list whose FIDs are all 0 or the IID. It refuses row names.
- **Cost.** A list with other FIDs and two columns needs the header `FID IID`, or for a query the suffix `.keep`. `withdraw` needs a header
  for a table with a column of remarks.
- **Rejected.** D69 refused the file if the other name had been withdrawn. No lookup can know a name that was never stored.

Tests:

- `tests/cluster/test_withdrawal_lists.py::test_unnamed_column_is_not_withdrawn`
- `tests/cluster/test_sample_tables.py::test_stored_names_do_not_choose_the_column`
