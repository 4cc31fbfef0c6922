# S69: `create` on an empty cluster gave the old backup a new time

Status: fixed.

- **Found by** a model that tested ingests and withdrawals at 59e34c3b.
- **Symptom.** All disks were lost, and the nightly `create` ran before the restore. The printed time then followed a withdrawal that the backup lacked, so the operator did not repeat it.
- **Cause.** The snapshot always took the catalog's time, also when its batches came from the previous snapshot.
- **Fix.** It keeps the previous time while the catalog lacks a batch with files, or a withdrawal.
- **Rejected.** Refusing a catalog that shares no event with the snapshot would miss an incomplete recovery that has lost a batch together with its later withdrawal.
- **Cost.** Until such a batch is restored or pruned, the printed time is earlier than that of the newer batches.

**Regression tests.**

- `tests/cluster/test_restore_after_recovery.py::test_empty_cluster_leaves_the_time_of_the_backup`
