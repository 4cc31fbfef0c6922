# L88: After a recovery had lost an import of genes, `backup create` replaced the backup's annotation by the earlier one

Status: fixed.

- **Found by** a model that tested the operator's tools at 59e34c3b.
- **Symptom.** `create` exited with 0, and a restored store answered `--gene` with the former intervals.
- **Cause.** The backup kept its annotation only if the catalog had none.
- **Fix.** The catalog exports the digests of all its imports, and the snapshot stores them. While the catalog's list is a prefix of the snapshot's, the backup keeps its annotation, and `create` exits with 1. For a snapshot of an earlier release, that holds if the catalog has never imported its annotation.
- **Review.** A model found that the loss of an earlier import too left no prefix. A subsequence now suffices.
- **Rejected.** The import's sequence: a recovery issues it again.
- **Cost.** A new field in `BackupSnapshot`.

**Regression tests.**

- `tests/cluster/test_restore_after_recovery.py::test_backup_keeps_an_annotation_that_a_recovery_has_lost`
- `tests/cluster/test_restore_comparisons.py::test_backup_keeps_an_annotation_after_two_lost_imports`
