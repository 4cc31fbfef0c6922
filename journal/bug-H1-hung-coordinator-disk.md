# H1: one voter's hung disk fails scans and ingests

- **Found by** the models that tested the parts `storage`, `catalog` and `history`.
- **Symptom.** About one request in seven failed after 30 s with "no coordinator completed the request".
- **Cause.** Handlers blocked in the audit log while the network thread sent keepalives, so the client asked no other coordinator.
- **Fix.** [The coordinator fails its calls](hung-disks.md) after 5 s, and does not stand for the maintenance leadership. On a disk that is only slow,
  the queue of audit lines could outlast the 30 s too, so a request that has waited 3 s in it is refused as busy.
- **Tests.** Both scripts: 0 of 60 and 0 of 70 scans failed, and 0 of 14 ingests. `test_three_voters_have_hung_disks` fails on 727122b.
- **Cost.** The requests that meet a new hang take 5 s longer.
- **Options.** Hedging by a request's age was not built: it would multiply the load of overloaded coordinators.
