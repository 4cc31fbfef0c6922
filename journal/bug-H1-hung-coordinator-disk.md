# H1: one voter's hung disk fails scans and ingests

Status: open.

- **Found by** the models that tested the parts `storage`, `catalog` and `history`.
- **Symptom.** About one request in seven failed after 30 s with "no coordinator completed the request".
- **Cause.** Handlers blocked in the audit log while the network thread sent keepalives, so the client asked no other coordinator.
- **Fix.** [The coordinator fails its calls](hung-disks.md) after 5 s, and does not stand for the maintenance leadership. On a disk that is only slow,
  the queue of audit lines could outlast the 30 s too, so a request that has waited 3 s in it is refused as busy.
- **Tests.** Both scripts: 0 of 60 and 0 of 70 scans failed, and 0 of 14 ingests. `test_three_voters_have_hung_disks` fails on 727122b.
- **Cost.** The requests that meet a new hang take 5 s longer.
- **Options.** Hedging by a request's age was not built: it would multiply the load of overloaded coordinators.
- **What remains.** The fix has a regression, which a model that tested it found. With 6 s per write on every coordinator, a scan has not ended after 70 s, where 727122b takes 12 s
  (`storage/slow_coordinator_disks_stop_scans.py`). By the code, each call fails at 5 s, and the longer limit after a slow operation expires before the client returns to that voter.
  Keeping that limit for a whole round of the voters was not built: a disk that hangs again after a stall would hold each request for 20 s, and two such disks would fail it.
  The fix stays, because the original bug takes only one faulty disk.
