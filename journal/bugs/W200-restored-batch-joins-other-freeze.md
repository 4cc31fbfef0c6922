# W200: a restored batch joined a freeze that never had it

Status: fixed.

- **Found by** a model that reviewed the fix of W167.
- **Symptom.** After a recovery had lost a commit's record, `backup restore --batch` added a batch to an imported freeze that excluded it. A
  batch of another cluster's backup joined a freeze too.
- **Cause.** The first fix of W167 described the lost batch by its batch ID, while freezes exclude attempt IDs. It also trusted the commit
  sequence of any backup.
- **Fix.** The backup's whole record stands for the lost one. Its sequence counts only if the cluster has one of the backup's attempts, or
  has its cluster ID and no copy from an ordinary restore. An earlier deployment with the same ID is the remainder of W167.
- **Cost.** None.

**Regression tests.**

- `tests/cluster/test_repeated_recovery.py::test_restored_batch_joins_no_freeze_that_lacked_it`
