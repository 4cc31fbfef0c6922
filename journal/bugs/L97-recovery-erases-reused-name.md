# L97: a forced recovery erased an intact sample that had reused a name

Status: open. It is fixed unless a recovery lies between the withdrawal and the reuse of the name.

- **Found by** a model, with a random test of lost records.
- **Symptom.** S and U were withdrawn from a batch, and a later batch reused both names. A recovery that had lost the record of U's withdrawal withdrew the later S, and the next backup erased its copy.
- **Cause.** Without that record both batches have U, so the earlier one is removed and merged again, like one that a recovery had left out. Its withdrawal of S then counted as one that the later batch's catalog had never seen.
- **Fix.** Its withdrawals count as known, unless a recovery has left the batch out, or one of release 0.1.0 may have.
- **Review.** A model found the same loss with two lost records, when both batches were superseded. The earlier one was merged again first, and so followed the later one, whose ingest
  then seemed not to have known its withdrawal. The withdrawals that the catalog had at a batch's first commit now count as known too. The first form of that caused [W228](W228-recovery-counts-absent-withdrawal-as-known.md).
- **Cost.** None.
- **Remainder.** With two lost records, the loss remains if the last recovery before the reusing ingest followed the withdrawal and lists no absent event, or has lost its own record. It then equals a recovery of an earlier
  release, which may have lacked the withdrawal. Counting that withdrawal as known was built, and served a withdrawn sample. A mark in the recovery's event is untried, and would not help the stored ones.

**Test,** which is expected to fail:

- `tests/cluster/test_restored_identities.py::test_name_that_is_reused_after_a_recovery_outlasts_two_lost_withdrawals`

**Regression tests.**

- `tests/cluster/test_restored_identities.py::test_lost_withdrawal_erases_no_reused_name`
- `tests/cluster/test_restored_identities.py::test_two_lost_withdrawals_erase_no_reused_name`
