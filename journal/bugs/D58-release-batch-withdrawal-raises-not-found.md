# D58: a query that overlapped the withdrawal of a batch of 0.1.0 raised NotFoundError

Status: fixed.

- **Found by** a model that reviewed the fix of W85, which had made it more frequent.
- **Symptom.** A query that named no batch failed with `unknown batch`, so a loop that retries on `ConflictError` ended.
- **Cause.** The corrections for batches of earlier releases open further scans by batch name, after the query's snapshot.
- **Fix.** Those scans, and that of `check_block_spans`, use `open_dependent_scan`, which reports an unknown name as a conflict.
  So is a name that another batch has taken since, which the attempt IDs show. That case comes from reading the code.
- **Test.** `test_withdrawal_of_release_batch_raises_conflict`. It is a race of 32 threads, so it may miss the bug.
- **Cost.** None.

**Regression tests.**

- `tests/python/test_dataset_before_erasure.py::test_withdrawal_of_release_batch_raises_conflict`
