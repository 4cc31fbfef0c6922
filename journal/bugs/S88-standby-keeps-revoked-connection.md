# S88: a standby kept a revoked user's connection

Status: fixed.

- **Found by** a model that tested the part `core`.
- **Symptom.** A standby answered a revoked key's `GetMembershipRequest` for up to 10 s after `user revoke` had returned.
- **Cause.** A change of the access list was announced only to voters and nodes. A standby learned of it from its next poll.
- **Fix.** The announcement also goes to each coordinator that the supervisor hears. A standby has no catalog, so it then fetches the list from a voter, which
  also covers end dates. `revoke --machine` and a rotation ask the standbys for their keys and roots too.
- **Options.** The configured list of standbys lacks those that were added later, and keeps retired ones, each of which would delay every announcement.
- **Cost.** Two more calls per standby in each announcement, as for a node.

**Regression tests.**

- `tests/cluster/test_absent_servers.py::test_revocation_closes_the_connections_of_a_standby`
