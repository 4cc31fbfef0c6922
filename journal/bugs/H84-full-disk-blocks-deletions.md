# H84: A disk without space for its tombstone log blocked `wait`

Status: fixed.

- **Found by** `test_step_finishes_during_partial_faults[repair_cluster]`, which a model ran. The lead named `FIDELIS_FAULT_SEED=4`, which
  passed 3 times; of the seeds 2 to 10, only 7 failed.
- **How it showed.** `wait` timed out, and the maintenance leader logged "cannot delete chunks: ... No space left on device" without end.
- **Cause.** A deletion removes its files first, to make room for its tombstones. After a failed transfer there is no file to remove, and
  another process may take the freed space. The deletion then failed, and stayed due.
- **Fix.** It succeeds once the removal is synced. The tombstones hold in memory, and each directory scan tries to store them. The node
  reports itself as unwritable. If it restarts first, a delayed write can leave a chunk that maintenance deletes again, as after a damaged log.
- **Rejected.** Treating the disk as a read-only one: it would no longer get the deletions that free its space.
- **Test.** `test_deletions_finish_on_full_disk`, also with `--batch`.
- **Cost.** None.

**Regression tests.**

- `tests/fault/test_failed_disks.py::test_deletions_finish_on_full_disk`
