# W59: a withdrawal whose record returned after an incomplete recovery was overwritten

**Found by** a model that reviewed the fix of [W45](W45-second-recovery-restores-dropped-batch.md).

**Symptom.** A recovery with `--allow-incomplete` lacked a withdrawal's record, and another sample of that batch was withdrawn
later. Once the record was back, a recovery exited with 0, and the first sample stayed visible.

**Cause.** Within the kept history the last write of a key won, although its catalog had not seen the earlier one.

**Fix.** The merge repeats each write of a committed batch, and each write of a batch or user that the previous recovery lacked,
by the rules for another history. So withdrawals and revocations accumulate.

**Test.** `HistoryMergeTest.ReturnedWithdrawalsAndRevocationsAreNotOverwritten`. The reviewer's script passed once on real processes.

**Cost.** A recovery parses the batch records once more for each such write. That was not timed.

**Regression tests.**

- `tests/fault/test_incomplete_recoveries.py::test_returned_withdrawal_applies`
