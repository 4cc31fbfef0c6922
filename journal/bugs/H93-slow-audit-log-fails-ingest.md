# H93: A slow audit disk fails an ingest

Status: fixed.

- **Found by** the model that tested the part `budgets`.
- **How it shows.** The maintenance leader's writes take 500 ms, and the client cannot reach one node. The ingest fails after 34 s.
  With 3 such coordinators of 10 and no other fault, an ingest of 2 s had not ended after 60 s.
- **Cause.** 313edd7 gave each stripe's placement and record an audit line. A placement that excluded the node then timed out.
- **Fix.** Those lines are removed again. The requests read no chunk and name no address, and their ingest's start and end are audited.
  Omitting only the leader's line would have left each stripe waiting for its own coordinator's disk.
  [S43](S43-stripes-without-audit-line.md) added a line for an ingest's first stripe.
- **Test.** `test_ingest_beside_slow_audit_log`, which fails on 545c86a.

**Regression tests.**

- `tests/fault/test_ingest_availability.py::test_ingest_beside_slow_audit_log`
