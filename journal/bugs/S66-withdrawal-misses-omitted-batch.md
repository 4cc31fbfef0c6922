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
- **Lost records.** Without the option, a name still got "Already withdrawn" if the later batch's commit record was lost. A name whose
  withdrawn batch precedes a lost record or manifest is now refused, until the option has been passed once.
- **Batches of a backup.** Without the option, a name still got "Already withdrawn" if only a backup had its later batch. Refusing every former
  name after a restore would stop the repetition of withdrawals that each restore requires. So a restore first announces each batch that it has
  yet to add, with the withdrawn names that it has reused. Only those are refused, until the batch is restored or the option has been passed once.
  A batch with an unreadable manifest is announced with all withdrawn names. `--batch` is refused in the same way.
- **Cost of that.** Two new fields in the batch record, and an event per announced batch. If the backup has a withdrawn name, a restore reads the
  manifests of all batches that the cluster lacks. A partial restore by version 0.3.0 has announced nothing, until any restore is run again.
- **A backup of such a cluster** dropped the announcements, as a model found. It now has those that are pending, and every restore adds them.

**Regression tests.**

- `tests/cluster/test_repeated_recovery.py::test_withdrawal_reaches_a_reused_name_that_is_not_restored_yet`
- `tests/cluster/test_repeated_recovery.py::test_withdrawal_reaches_a_reused_name_of_an_omitted_batch`
- `tests/cluster/test_restore_reused_names.py::test_withdrawal_is_refused_for_a_name_of_a_batch_that_is_not_restored`
- `tests/cluster/test_restored_identities.py::test_backup_keeps_the_announcements_of_a_partial_restore`
