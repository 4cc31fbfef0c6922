# S59: etcd's files keep a withdrawn batch's names, and "complete" is not complete

Status: fixed.

- **Found by** a model that reviewed the assumptions about libraries. After `erasure complete`, no etcd key had the names of a withdrawn batch,
  but the database and the write-ahead log did. `status` also said "complete" while hidden INFO was still stored.
- **Cause.** Compaction only frees a deleted value's pages. `is_complete` considered cells alone.
- **Fix.** Each voter compacts and defragments its own member after a batch's withdrawal, at its own time between one and two `etcd.history_seconds`.
  `is_complete` also requires the decision on INFO, and `has_erased_cells` has its former meaning. `status` and the manual say what remains: the write-ahead
  logs and the commit records keep the manifest.
- **Rejected, by reading:** compacting at once, within `wait`. A coordinator that is loading an earlier revision takes its member for corrupt.
- **Wrong guess.** The first test searched for the key prefix `manifests/`, which the commit's event keeps.
- **Cost.** A member answers nothing while it defragments, and a restarted coordinator does it once more. Neither was measured on a large catalog.
- **Tests.** `test_manifest_of_withdrawn_batch_leaves_every_database`, which fails with the compaction alone, and
  `test_info_keys_are_hidden_until_a_decision_keeps_or_erases_them`. The other tests of `is_complete` now read `has_erased_cells`, so that those which expect
  an incomplete erasure cannot pass because of undecided INFO.
