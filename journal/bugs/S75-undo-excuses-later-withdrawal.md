# S75: After an undo, no restore enforced that batch's later withdrawal

Status: fixed.

- **Found by** a model that tested backup and restore at 59e34c3b.
- **Symptom.** A batch that an undo had restored was withdrawn for good. A restore to a standby exited with 0, and the batch stayed readable there.
- **Cause.** A flag recorded the undo, passed to every later generation, and excused any withdrawal.
- **Fix.** `undo_count` counts the undone withdrawals. A backup's withdrawal is excused only if the cluster's count is higher. The flag of an earlier release counts as 1.
- **Cost.** A new field in `BatchOrigin`, `BackupBatch` and `ImportWithdrawalRequest`.

**Regression tests.**

- `tests/cluster/test_restore_withdrawals.py::test_undo_excuses_no_later_withdrawal`
