# D5: A dataset fails after the withdrawal of something that it does not select

**Found by** the model that tested the part clients.

**How it showed.** Every chunk raised `unknown batch` for a batch without a selected sample, or `InvalidArgumentError`
for a hidden INFO key.

**Cause.** The dataset pinned the names of all batches, and those of excluded samples in any batch. It translated only
two kinds of error.

**Fix.** It pins the batches with a selected sample, and only their excluded samples. `open_pinned_view` reports a name
or key that has become invalid as `ConflictError`. This needs [W8](W8-dataset-returns-wrong-contigs.md)'s fix.

**Test.** `test_dataset_keeps_its_values_until_a_withdrawal_changes_them`.

**Cost.** Opening a dataset with `exclude_samples` looks the names up once more.

**Regression tests.**

- `tests/python/test_dataset_after_withdrawal.py::test_unrelated_withdrawal_fails_no_chunk`
