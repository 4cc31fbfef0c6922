# S29: A revoked host read the new grant keys through a partitioned voter

- **Found by** a model that reviewed the fix of S18.
- **Symptom.** A voter missed `user revoke --machine`. When it returned, a connection from before read the replaced keys, and they stayed in use.
- **Cause.** The replacement needs only a majority of members, and a returning member catches up before its supervisor restarts it.
- **Fix.** Keys that are replaced while a member does not answer have `is_provisional`. They are replaced again once every member answers and has restarted.
- **Options.** Awaiting every member would leave the exposed keys in use while any voter is down.
- **Test.** `test_partitioned_voter_closes_revoked_connection`. It requires new keys even if no read precedes the restart, and failed on a build that never sets `is_provisional`.
- **Cost.** Until then, each coordinator probes the supervisors once more per second.
- **Limit.** The old connection still works between that member's return and its restart.

**Regression tests.**

- `tests/fault/test_missed_revocations.py::test_partitioned_voter_closes_revoked_connection`
