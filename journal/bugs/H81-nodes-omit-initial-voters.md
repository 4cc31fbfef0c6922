# H81: Nodes sent no heartbeats to initial voters that had become standbys

Status: fixed.

- **Found by** a model that tested the operator's procedures.
- **Symptom.** After the loss of their 7 successors, `recover-catalog` waited for the nodes' first heartbeats until its timeout.
- **Cause.** While no voter answered, a node added only `standby_coordinators` to the last known voters.
- **Fix.** It adds `coordinators` too, as clients and supervisors already did.
- **Test.** `test_heartbeats_reach_initial_voters`.
- **Cost.** Up to 7 more heartbeats for each interval while no voter answers.

**Regression tests.**

- `tests/fault/test_retired_hosts.py::test_heartbeats_reach_initial_voters`
