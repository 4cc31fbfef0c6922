# L93: a merge counted a restored withdrawal twice, and erased a sample that reused the name

Status: fixed.

- **Found by** a model that read the fix of [S73](S73-restore-reveals-withdrawn-header.md), and then reproduced by another.
- **Symptom.** A restore of one batch had imported the withdrawn names of another. The history then forked: one side restored that other batch, and one ingested a
  withdrawn name with `--allow-reused-names`. The recovery withdrew the new sample.
- **Cause.** A merge withdraws the names that another history has withdrawn more often. The page of names and the batch's own commit each counted.
- **Fix.** A name counts once for each batch ID.
- **Cost.** None outside a recovery.

**Regression tests.**

- `tests/cluster/test_restored_identities.py::test_merge_counts_a_restored_withdrawal_once`
