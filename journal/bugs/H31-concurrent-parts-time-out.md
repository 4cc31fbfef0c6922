# H31: Parts that start together fail from contention

- **Found by** the model that tested the part `catalog`.
- **How it shows.** 66 to 91 of 400 parts failed with "the catalog has changed". It depends on the load.
- **Cause.** Their transactions retry on the attempt's allocation and on `head`, without a queue. The
  fix of W21 added one write for each part.
- **Fix.** After a conflict, `retry_transaction` repeats one change at a time per coordinator. That covers every kind of change. One that waits 10 s for its turn, or
  loses 50 times, gets `kBusy`. A `kBusy` that follows a wait restarts any request's timeout.
- **That was not enough for 1,000 parts** on 4 shared cores. After 5 minutes 22 had failed, and 759 were hardly advancing. The catalog had 300 revisions a second, which by the code were
  renewals, and the waiting parts polled the write window up to 4 times a second. Now a coordinator with many writers stores each one's renewal once per sixth of
  `ingest_timeout_seconds`, unless it holds a share of the window. A poll's delay grows with its latency. The two changes were not measured apart.
- **Tests.** `test_concurrent_parts_succeed` on 4 cores: 58 of 400 failed before, and none with the queue. With all changes and `--parts=1000` on 6 cores, none failed, in
  224 s (one run each). `RenewalLimiter.*` and `RetryTest.WriteOutlastsItsTimeoutWhileItWaitsInAQueue`.
- **Cost.** With over 10 writers per coordinator, a paused part can expire after 50 s instead of 60.

**Regression tests.**

- `tests/cluster/test_ingest_limits.py::test_concurrent_parts_succeed`
