# L91: A backup withdrew a sample that was ingested with `--allow-reused-names`

Status: fixed.

- **Found by** a model that tested the fixes of backup and restore.
- **Symptom.** A batch was withdrawn and delivered again, and S was withdrawn and later ingested again. Every `create` exited with 1, and a restore
  dropped S with exit code 0.
- **Cause.** A regression of [S67](S67-restore-leaves-withdrawn-sample.md)'s fix. The backup repeats a withdrawal in the batches that only it has, and then
  took that copy for a withdrawal that the cluster had lost.
- **Fix.** The snapshot lists such names as adopted. They count only if the cluster has withdrawn the name nowhere. In an earlier snapshot, so does each
  name that the catalog's record of the same withdrawn batch lacks.
- **Rejected.** Ignoring every name that the cluster has withdrawn once: a lost second withdrawal would go unnoticed.
- **Cost.** A new field in `BackupBatch`.

**Regression tests.**

- `tests/cluster/test_restore_reused_names.py::test_backup_keeps_a_name_that_is_reused_after_a_redelivery`
