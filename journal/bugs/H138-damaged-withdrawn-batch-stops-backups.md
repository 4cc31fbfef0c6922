# H138: A damaged manifest of a withdrawn batch stopped all later backups

Status: fixed.

- **Found by** a model that tested backup and restore at 59e34c3b.
- **Symptom.** After the next withdrawal of any sample, every `create` failed before it copied anything, and named neither the batch nor a remedy.
- **Cause.** The run needs that manifest to apply a withdrawal to the batch, and returned its error.
- **Fix.** The snapshot keeps those names in `unresolved_name_hashes`, for a later run or the restore of the batch. The run commits everything else, names the file and `--prune-batch`, and exits with 1.
- **Cost.** A new field in `BackupBatch`.

**Regression tests.**

- `tests/cluster/test_backup_files.py::test_damaged_manifest_of_a_withdrawn_batch_stops_no_run`
