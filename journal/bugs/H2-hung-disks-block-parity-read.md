# H2: three hung disks block parity reads

- **Found by** the models that tested the parts `storage` and `history`.
- **Symptom.** A scan of 1 s had not ended after 60 s, although k chunks were readable.
- **Cause.** `ParityRead` waits for one chunk more than k as a check. It dropped a straggler only if it had never hedged it. The hung
  nodes also answered every probe, so each later read waited again.
- **Fix.** With k chunks and no spare, any straggler is dropped. [A node with a hung disk refuses calls](../hung-disks.md), probes included.
- **Tests.** The regression tests below, whose scans now take 5 and 6 s; `test_three_voters_have_hung_disks`; `test_random_faults_with_hung_disks`;
  `FailoverSimulation.ParityReadDoesNotWaitForAStragglerThatItHasHedged`.
- **Cost.** Such a decode relies on the records' own checksums, as it does with 3 machines down.

**Regression tests.**

- `tests/fault/test_slow_server_scans.py::test_parity_decode_beside_three_stalled_disks`
- `tests/fault/test_slow_server_scans.py::test_parity_read_beside_hung_disks`
