# S66: `withdraw` exited with 0 for a sample that the next recovery returned

Status: fixed.

- **Found by** a model that tested the write path.
- **Symptom.** A name was withdrawn and used again, and a forced recovery omitted the later batch. Its withdrawal answered "Already
  withdrawn".
- **Cause.** The earlier holder of the name matched, so no event was appended.
- **Fix.** With `--allow-reused-names`, an event withdraws the name once more, and the merge applies it to the batch that returns, also if
  its commit's record was lost. Without the option, a name that an omitted batch has is refused, as for a stored batch. `--batch` is refused
  while an omitted batch has the name, or a record after its withdrawal is lost.
- **Rejected.** Withdrawing the name again without the option: repeating the audit log's withdrawals would erase the later sample. Refusing
  every former name: a cumulative list could never be applied again.
- **Cost.** A new field in the batch record. After a lost record, repeating an earlier `withdraw --batch` exits with 1.
- **Review.** A model found that a partial restore, and a restore of a withdrawn batch, still appended no event. With the option, any cluster
  that has restored a batch since the name's last withdrawal now does.

**Regression tests.**

- `tests/cluster/test_repeated_recovery.py::test_withdrawal_reaches_a_reused_name_that_is_not_restored_yet`
- `tests/cluster/test_repeated_recovery.py::test_withdrawal_reaches_a_reused_name_of_an_omitted_batch`
