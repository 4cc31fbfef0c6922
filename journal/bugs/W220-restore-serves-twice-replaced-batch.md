# W220: a restore served a batch whose replacement was replaced too

Status: fixed.

- **Found by** a model that tested the fix of [W208](W208-restore-prefers-replaced-batch.md), and reproduced by another.
- **Symptom.** Three generations of a batch had the samples A; A and B; and B and C. The cluster lost each. The restore served the third and the obsolete first, and exited with 1.
- **Cause.** Only the conflict with its replacement kept a replaced batch out. The second generation was left out itself.
- **Fix.** A replaced batch is also left out, and named, if its replacement was not restored, for whatever reason. `--batch` restores it.
- **Review.** A model found that only the complete batches of the restore were compared. A whole restore now also compares the withdrawn and incomplete ones, needs no chunk list, and
  takes a batch with an unreadable manifest for a replacement.
- **Pruned replacements.** `--prune-batch` deleted the files that this comparison needs, so the next restore served the obsolete batch. It now compares first, and records the result in the replaced batch, in the same
  snapshot.
- **Replacements that no run has copied.** A model found the same for one that was withdrawn before the next run. `create` now asks the cluster for the hashes of that batch's names, which the
  records of its commit keep, and stores only the result. That also covers one that an earlier version has pruned. Like a catalog recovery, it compares no definitions or REF bases, which the erasure has deleted.
  A replacement that the cluster lost before any run saw it has left no trace, so no fix is possible there.
- **Lower sequences.** A model found that comparison skipped after all disks had returned to an old image, which uses sequences again. They now only break a tie of the commits' times.
- **Lost names.** The same model found that nothing has the names of an uncopied, withdrawn replacement once the record of its commit is lost too. The restore served the lost batch and exited with 0.
  `create` now marks every earlier lost batch as possibly replaced. It exempts a withdrawal that a restore has imported, and one that a run has listed before the loss.
  Keeping the names' hashes in the withdrawal's record was rejected: it would not help the withdrawals that are already stored.
- **Cost.** An obsolete batch no longer stands in for a replacement whose files are damaged or pruned. A new field in `BackupBatch`.
  A lost batch needs `--batch`, as the error says, also if the withdrawn batch without names was unrelated to it.

**Regression tests.**

- `tests/cluster/test_restore_comparisons.py::test_restore_omits_a_batch_whose_replacement_was_replaced`
- `tests/cluster/test_restore_comparisons.py::test_restore_omits_a_batch_whose_replacement_is_not_restorable`
- `tests/cluster/test_restore_comparisons.py::test_restore_omits_a_batch_whose_replacement_is_pruned`
- `tests/cluster/test_restore_comparisons.py::test_restore_omits_a_batch_whose_replacement_was_never_copied`
- `tests/cluster/test_restore_comparisons.py::test_restore_omits_a_batch_whose_replacement_has_a_lower_sequence`
- `tests/cluster/test_restore_comparisons.py::test_restore_omits_a_batch_whose_replacement_has_lost_its_commit`
- `tests/cluster/test_restore_comparisons.py::test_restore_serves_a_batch_that_no_nameless_withdrawal_has_replaced`
- `tests/fault/test_restore_clock_steps.py::test_restore_omits_a_replaced_batch_after_a_backup_with_a_later_time`
