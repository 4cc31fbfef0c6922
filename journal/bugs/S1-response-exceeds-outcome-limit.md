# S1: A write whose response exceeded 64 KiB always failed

- **Found by** the models that tested the parts `answers` and `stress`.
- **How it showed.** With 1,600 INFO keys in the store no ingest began. With 3,000 keys, or 330 long batch names, `withdraw`
  said "has succeeded" of its dry run, exited with 1, and left the sample readable. `freeze create` failed likewise.
- **Cause.** `add_outcome` stored an error in place of a large response, and the first copy of the request got that error too.
- **Fix.** Such an outcome is a success with `omits_response`. The first copy gets its handler's response. A later copy runs the
  handler again for the response, and the request guards refuse every transaction of that run. `freeze create` then returns the
  freeze's own batches, even if another batch has been committed since.
- **Options.** A higher limit or compression only moves the failure, and 1,024 large outcomes would fill etcd.
- **Tests.** The regression tests below, and `RequestLogTest.EveryCopyGetsAResponseThatIsTooLargeToStore`.
- **Cost.** One added field in `RequestOutcome`. A response still has to fit a frame of 64 MiB, which is about 1.6 million keys.

**Regression tests.**

- `tests/cluster/test_withdrawal_limits.py::test_sample_of_annotated_batch_can_be_withdrawn`
- `tests/cluster/test_ingest_limits.py::test_annotated_batch_allows_later_ingests`
- `tests/cluster/test_ingest_limits.py::test_many_batches_allow_freeze_and_withdrawal`
