# S87: `restore --batch` exited with 0 while the cluster served a sample that the backup had withdrawn

Status: fixed.

- **Found by** a model that tested the operator's tools at 59e34c3b.
- **Symptom.** A standby kept serving S from week-1 after `restore --batch week-2` from a backup that had withdrawn S.
- **Cause.** Only the selected batches were compared.
- **Fix.** Every batch is, as described for [S67](S67-restore-leaves-withdrawn-sample.md).
- **Cost.** As for S67.

**Regression tests.**

- `tests/cluster/test_restore_withdrawals.py::test_restore_of_one_batch_checks_the_others`
