# S26: Some requests had no audit line

- **Found by** a model that tested the part `administration`.
- **Symptom.** A reader listed sample names through the suggestions of `FindSamplesRequest`, and an admin read event
  records from a node. A finished part had no line.
- **Cause.** Those coordinator methods were registered without an audit, and nodes have no audit log.
- **Fix.** `FindSamplesRequest`, `FindUnknownSamplesRequest` and `FinishPartRequest` are audited. A node's records,
  inventory, descriptors and scrub are for servers only; no command sent them as an admin.
- **Test.** `administration/requests_without_audit_line.py`.
- **Limit.** `GetNodeStatsRequest`, which `cluster up` sends, returns only counters and has no line.
- **Cost.** Up to two more lines for a query that looks its samples up.
