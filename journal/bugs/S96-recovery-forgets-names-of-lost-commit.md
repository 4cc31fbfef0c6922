# S96: a forced recovery that loses a batch's commit forgets the names withdrawn from it

Status: open.

- **Found by** a model, while it fixed [S95](S95-restore-misses-withdrawal-of-lost-commit.md).
- **Symptom.** Withdraw S from batch a, and run `recover-catalog --allow-incomplete` without any copy of the record of a's commit. Another batch's header
  line that names S is shown again, and an ingest accepts S without `--allow-reused-names`. No stored cell of S is served.
- **Cause.** A withdrawal's event has sample indexes, and only the commit's record has the names.
- **Workaround.** `backup restore` from a backup with that batch stores the names again, and names a sample that was ingested meanwhile.
- **Options.** None has been built. Hashes in the event would add 8 bytes per name to a request that is near etcd's limit for the largest batches
  ([H89](H89-withdrawal-exceeds-request-limit.md)). The nodes' record of the event could have them instead, beside the event as a manifest is.
  Neither helps a withdrawal whose records are already stored.

**Test, expected to fail.**

- `tests/cluster/test_restore_lost_commits.py::test_recovery_keeps_the_withdrawn_names_of_a_lost_commit`
