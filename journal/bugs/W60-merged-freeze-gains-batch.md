# W60: a merged freeze gained a later batch with the content of one of its own

**Found by** a model that reviewed the fix of [W46](W46-merge-undoes-withdrawals.md).

**Symptom.** After a merge, a freeze of the other history had the kept history's `--allow-reused-names` ingest of one of its files.

**Cause.** The merge chose a freeze's batches by content digest alone.

**Fix.** It takes the freeze's own batches, and for one that is left out only its paired ingest.

**Test.** `HistoryMergeTest.MergedFreezeGainsNoLaterIngestOfItsContent`. The reviewer's script passed once on real processes.

**Cost.** None.

**Regression tests.**

- `tests/fault/test_merged_withdrawals.py::test_merged_freeze_gains_no_batch`
