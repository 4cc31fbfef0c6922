# W208: A restore returned a replaced batch once the cluster had lost its replacement too

Status: fixed.

- **Found by** a model that reviewed the fix of [W192](W192-omitted-batch-moves-to-the-end.md), which caused it. No release has it.
- **Symptom.** A recovery omitted a batch, and a corrected one replaced it. All disks were lost later, and `create` ran before the restore, which then
  served the obsolete batch and left out the corrected one.
- **Cause.** That run marked every batch as omitted, and an omitted batch was compared only with those that were not.
- **Fix.** The snapshot records the run that first missed a batch. A restore also compares it with the later ones that were missed afterwards.
- **Rejected.** Comparing all omitted batches: after the loss of a cluster, that reads the site chunks of every pair.
- **Cost.** A new field in `BackupBatch`. Two batches that an earlier release has marked are compared only by their names.

**Regression tests.**

- `tests/cluster/test_restore_comparisons.py::test_restore_prefers_the_replacement_after_both_batches_are_lost`
