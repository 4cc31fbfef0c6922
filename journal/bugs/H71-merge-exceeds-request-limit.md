# H71: a merge of two histories wrote all name hashes of a batch in one record

- **Found by** the model that tested the part `values`.
- **Symptom.** With 1,450,000 withdrawn names in a withdrawn batch, `recover-catalog` failed with "received message larger than max
  (11600366 vs. 11010048)", and the catalog stayed down.
- **Cause.** The fix of H33 paged only the record that `withdraw --batch` writes. A merge collects the hashes in one record again, and so
  does the name tombstone of a batch that a recovery leaves out.
- **Fix.** Wherever a recovery appends an event, a batch record of over 8 MiB keeps 262,144 hashes. The others precede it as pages.
- **Tests.** The regression test below, and `WideHistoryMergeTest`. The name tombstone was run at this size only in that unit test.
- **Cost.** A page may repeat hashes that the other history's pages have. Smaller records are written as before.
- **Options.** Omitting the hashes that already have a page is not enough when one history withdraws the samples, and the other the batch.
- **Consequence.** A page has no commit sequence, which caused [S92](S92-merged-page-misses-parts.md).

**Regression tests.**

- `tests/fault/test_merged_withdrawals.py::test_merged_withdrawal_fits_request_limit`
