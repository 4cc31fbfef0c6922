# S74: The undo returned an INFO key that was erased for good

Status: fixed.

- **Found by** a model that tested backup and restore at 59e34c3b.
- **Symptom.** `--keep-info none` and `withdraw --batch` both preceded the next backup. After the undo, readers got `AC_Het`, which gave the withdrawn sample's call.
- **Cause.** For a withdrawn batch the backup took only the state and the names from the catalog. A restore compared no erased keys either.
- **Fix.** The backup adopts the erased keys of a withdrawn or omitted batch, and exits with 1 while its files hold them. A restore adopts the cluster's, and is refused while the cluster has a key that the backup has erased. The records that stand for a left-out or omitted batch carry its erased keys.
- **Cost.** None.

**Regression tests.**

- `tests/cluster/test_restore_withdrawals.py::test_undo_returns_no_erased_info_key`
- `tests/cluster/test_restore_withdrawals.py::test_info_key_that_the_backup_has_erased_is_refused`
- `tests/cluster/test_restore_after_recovery.py::test_restore_of_an_omitted_batch_returns_no_erased_info_key`
