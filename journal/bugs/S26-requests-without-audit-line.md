# S26: Some requests had no audit line

- **Found by** a model that tested the part `administration`.
- **Symptom.** A reader listed sample names through the suggestions of `FindSamplesRequest`, and an admin read event
  records from a node. A finished part had no line.
- **Cause.** Those coordinator methods were registered without an audit, and nodes have no audit log.
- **Fix.** `FindSamplesRequest`, `FindUnknownSamplesRequest` and `FinishPartRequest` are audited. A node's records,
  inventory, descriptors and scrub are for servers only; no command sent them as an admin.
- **Test.** `test_each_request_has_an_audit_line`.
- **Indirect requests,** fixed later. `PlaceStripeRequest`, `RecordStripeRequest` and `ExtendDictionaryRequest` belong to an ingest whose start is audited;
  lines of their own [failed ingests](H93-slow-audit-log-fails-ingest.md). The first stripe [has one](S43-stripes-without-audit-line.md).
  `ReportCorruptionRequest`, which makes a node read a chunk, and `RelayCallRequest`, which makes it connect to another, needed no
  grant. Now they do, so the line of their plan covers them, as it does a direct read
  (`test_corruption_report_and_relayed_call_need_a_grant`). That costs a relay one
  parse and one HMAC per call. An audit log on each node was not built: it would add a write to each lookup.
- **Limit.** `GetNodeStatsRequest`, which `cluster up` sends, returns counters, can drop the node's caches, and has no line. It reads and changes
  no stored data, and 727122b promised lines only for requests to coordinators.
- **Cost.** Up to two more lines for a query that looks its samples up.

**Regression tests.**

- `tests/cluster/test_node_authorization.py::test_each_request_has_an_audit_line`
