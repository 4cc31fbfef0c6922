# H155: After the undo of a withdrawn batch, the restore of an earlier version's store stopped for good

Status: fixed.

- **Found by** a model that tested the fixes of backup and restore.
- **Symptom.** Version 0.3.0 had stored one batch on `X` and one on `23`. After `restore --batch` of a withdrawn batch, every restore refused the second.
- **Cause.** Once any stored batch had not been in one store with the restored one, the coordinator compared its definitions with all batches, under stricter rules.
- **Fix.** The request lists those batches, and the coordinator compares with each of them alone.
- **Cost.** A new field in `CommitImportRequest`.

**Regression tests.**

- `tests/cluster/test_restore_comparisons.py::test_restore_after_an_undo_compares_only_with_the_undone_batch`
