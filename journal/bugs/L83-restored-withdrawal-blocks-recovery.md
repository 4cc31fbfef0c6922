# L83: a restored withdrawal kept a recovery from restoring an intact batch

Status: fixed.

- **Found by** a model that tested backup and restore.
- **Symptom.** A restore imported a withdrawn batch after the batch that had replaced it under the same name. Once a forced recovery had
  omitted that one, no recovery returned it. Finished parts of that name were dropped by any recovery.
- **Cause.** The import has a new `commit_sequence`, so the merge took it for a later batch that had taken the name.
- **Fix.** A withdrawn batch that no history has committed takes no name (`MergedHistory::is_imported_withdrawal`). That holds for stored
  imports too.
- **Cost.** None.

**Regression tests.**

- `tests/cluster/test_repeated_recovery.py::test_restored_withdrawal_replaces_no_batch`
