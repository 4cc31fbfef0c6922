# H1: one voter's hung disk fails scans and ingests

- **Found by** the models that tested the parts `storage`, `catalog` and `history`.
- **Symptom.** About one request in seven failed after 30 s with "no coordinator completed the request".
- **Cause.** Handlers blocked in the audit log while the network thread sent keepalives, so the client asked no other coordinator.
- **Fix.** [The coordinator fails its calls](../hung-disks.md) after 5 s, and does not stand for the maintenance leadership. On a disk that is only slow,
  the queue of audit lines could outlast the 30 s too, so a request that has waited 3 s in it is refused as busy.
- **Tests.** The regression tests below: 0 of 60 and 0 of 70 scans failed, and 0 of 14 ingests. `test_three_voters_have_hung_disks` fails on 727122b.
- **Cost.** The requests that meet a new hang take 5 s longer.
- **Options.** Hedging by a request's age was not built: it would multiply the load of overloaded coordinators.
- **A regression of that fix,** which a model that tested it found. With 6 s per write on every coordinator, a scan had not ended after 70 s, where 727122b takes 12 s.
  Each call was failed at 5 s, just before its answer. Now a coordinator keeps its open calls and sends a delay frame for each. The client goes on to the next
  coordinator as before, and takes whichever answer comes first. Ingests and other writes do the same.
  `test_slow_coordinator_disks_stop_no_scan` took 15.1 s in one run. `RetryTest.DelayedWriteGoesToTheNextServerAndItsReplyStillCounts` covers writes.
- **Not built.** A longer limit for a whole round of the voters: a disk that hangs again after a stall would hold each request for 20 s, and two such disks would fail it.

**Regression tests.**

- `tests/fault/test_slow_server_scans.py::test_stalled_voter_disk_fails_no_request`
- `tests/fault/test_slow_server_scans.py::test_hung_coordinator_disk_fails_no_scan`
- `tests/fault/test_slow_server_scans.py::test_slow_coordinator_disks_stop_no_scan`
