# S67: A restore exited with 0 while the cluster served a sample that the backup had withdrawn

Status: fixed.

- **Found by** a model that tested backup and restore at 59e34c3b.
- **Symptom.** A new cluster ingested a batch with S before the restore. S stayed readable, and counted as a deliberately reused name.
- **Cause.** The restore compared withdrawals only for batches with the same ID, and with `--batch` only for the selected ones.
- **Fix.** Before any change, and again after the confirmation, it looks for each withdrawal that the cluster lacks in the samples of all batches that the backup does not track. It names them, and changes nothing. The coordinator also refuses to import a withdrawn name that an unfinished ingest has reserved.
- **Review.** A model found that a `create` before the restore made the new batch a tracked one. `create` now marks its samples that the backup has withdrawn, and exits with 1 until they are withdrawn.
- **Cost.** `restore --batch` is now refused too until the cluster has repeated such withdrawals.

**Regression tests.**

- `tests/cluster/test_restore_withdrawals.py::test_sample_that_the_backup_has_withdrawn_is_refused`
- `tests/cluster/test_restore_withdrawals.py::test_withdrawn_sample_in_an_unfinished_ingest_is_refused`
- `tests/cluster/test_restore_after_recovery.py::test_backup_before_the_restore_hides_no_withdrawal`
