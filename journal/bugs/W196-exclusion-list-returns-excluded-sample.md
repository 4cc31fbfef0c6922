# W196: `-S ^FILE --force-samples` returns an excluded person

Status: fixed.

- **Found** by a model that reviewed the fix that caused it. No release has it.
- **Symptom.** A list of FID and IID with tabs excluded nobody if its first 256 IIDs were not stored.
- **Cause.** After the fix of L68, column 1 held the samples, and only 256 values of column 2 were checked.
- **Fix.** The whole second column is checked.
- **Cost.** One more lookup of as many names.

Tests:

- `tests/cluster/test_sample_tables.py::test_whole_second_column_is_checked`
