# S11: A sample's withdrawal that overlapped `withdraw --batch` left no record

- **Found by** the model that tested the part `access`.
- **How it showed.** Both commands exited with 0, and a new ingest of the batch restored the sample without
  `--allow-reused-names`.
- **Cause.** `append_withdrawal` returned success when the batch was no longer committed.
- **Fix.** It adds the names' hashes to the withdrawn batch's record, as an event, from the manifest in which it located them.
- **Options.** Failing would leave the samples of earlier batches withdrawn, and the repeated command would refuse the name as
  unknown.
- **Test.** The regression test below.
- **Cost.** None.

**Regression tests.**

- `tests/python/test_dataset_before_erasure.py::test_concurrent_batch_withdrawal_records_sample`
