# H86: one machine that accepts no connection blocks the commit

Status: fixed.

- **Found by** a model that tested the part `ledger`.
- **Symptom.** One of 7 machines stopped accepting connections, and its heartbeats still arrived. `ingest` and `--commit` failed after
  120 s with "awaits repair". An idle cluster did not repair that machine either.
- **Cause.** `InventoryPoller::is_poll_due` never asked a node whose heartbeats showed a known inventory version.
- **Fix.** The maintenance leader polls each node at least every 20 s.
- **Tests.** `test_commit_with_unreachable_node` and `test_idle_cluster_repairs_unreachable_node`.
- **Cost.** One call and one listing of the chunk directories per node every 20 s. The script's commit took 32 s.
- **Options.** The commit could also report the node to the leader. That would save up to 20 s of its 120 s, but needs a second
  mechanism, and does nothing for an idle cluster. It was not built.

**Regression tests.**

- `tests/fault/test_commit_availability.py::test_commit_with_unreachable_node`
- `tests/fault/test_maintenance_partitions.py::test_idle_cluster_repairs_unreachable_node`
