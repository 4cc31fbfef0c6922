# L71: repeating `withdraw -S` with a PLINK list fails, or erases the sample `0`

Status: fixed.

- **Found** by a model that tested 59e34c3b.
- **Symptom.** After the samples of `0<TAB>S1` had been withdrawn, the same command named the sample `0`.
- **Cause.** The IID column was used only if it had a stored name.
- **Fix.** The shape decides the column, as for L68.
- **Cost.** None.

Tests:

- `tests/cluster/test_withdrawal_lists.py::test_plink_list_can_be_repeated`
