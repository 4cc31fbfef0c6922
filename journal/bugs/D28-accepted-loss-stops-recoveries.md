# D28: An accepted loss stopped later recoveries

- **Found by** a model that reviewed the fix of L31.
- **Symptom.** Once a lost batch's samples were ingested from other files, every recovery demanded `--allow-incomplete`.
- **Cause.** `add_batch` reported the conflict as a loss without looking at `former_absent_sequences`.
- **Fix.** It is a warning if the previous recovery has left that batch out. The first version also accepted a conflict of REF, where no batch replaces the samples, and `test_returned_batch_with_another_reference_is_left_out` failed.
- **Test.** `test_accepted_loss_allows_later_recoveries`.
- **Cost.** None.

**Regression tests.**

- `tests/fault/test_incomplete_recoveries.py::test_accepted_loss_allows_later_recoveries`
