# S73: A restore in another order, or an interrupted one, returned a withdrawn person's header lines

Status: fixed.

- **Found by** two models that tested restores at 59e34c3b.
- **Symptom.** Readers got the `##SAMPLE` and `##PEDIGREE` lines of a withdrawn sample: after `restore --batch` of a later batch that reused the name, and until a killed restore was repeated.
- **Cause.** A reused name was shown in every batch with a later commit, and a restore issues new commits. A batch's withdrawn names reached the catalog only with that batch.
- **Fix.** A batch's own withdrawn names are always hidden. A restored batch records the batches that precede it only in the new catalog (`later_batch_ids`), and their reuse does not count for it. For the restores of earlier releases, the times of the original commits decide. All withdrawn names are imported before the first commit.
- **Cost.** One more catalog record for each restored batch with a withdrawal. A batch that is restored before the one that reused a name keeps that name hidden.

**Regression tests.**

- `tests/cluster/test_restore_withdrawals.py::test_interrupted_restore_shows_no_withdrawn_name`
- `tests/cluster/test_restore_withdrawals.py::test_restore_in_another_order_shows_no_withdrawn_name`
