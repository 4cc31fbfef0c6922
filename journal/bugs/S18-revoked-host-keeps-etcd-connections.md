# S18: A revoked host keeps its etcd connections and grant keys

- **Found by** a model that read the project's documents.
- **How it shows.** A write through a connection from before `user revoke --machine` is accepted.
- **Cause.** etcd checks revocations only in the handshake of an incoming connection. So a revoked voter also stayed a
  working member, and accepted writes itself. Grant keys were replaced only by their schedule.
- **Fix.** In this order, each step by itself after an interruption:
  1. The leader's supervisor removes a revoked member at once, with or without a standby.
  2. Each member that started before its coordinator's latest revocation restarts, one at a time.
  3. A coordinator replaces all three grant keys, and announces them. Running scans and ingests fetch new grants.

  `user revoke` waits for all of it through `ConfirmRevocationsRequest`.
- **Tests.** `test_revoked_host_loses_etcd_connection`; `test_revoked_voter_loses_member_and_grant_keys`, also with
  `--leader`, which scans and ingests during the revocation; and
  `Replacement.RevokedVoterIsRemovedWithoutAStandbyUnlessOnlyFourAreLeft`.
- **Cost.** The revocation of a server's key restarts etcd's members. With 7 local machines on a busy host, it took 5.3 s for a
  follower and 9.1 s for the leader, against 0.9 s before (one run each).
- **Limit.** The last 4 voters are not removed, and a compromised leader can refuse to hand over. `user revoke` then fails after 120 s,
  and says that the connections are still open.
- **Options.** `pidfd_getfd` could close the sockets without a restart, but needs the right to trace etcd. Restarting all members at
  once is simpler, but stops the catalog. Neither was built.

**Regression tests.**

- `tests/fault/test_revoked_voters.py::test_revoked_host_loses_etcd_connection`
- `tests/fault/test_revoked_voters.py::test_revoked_voter_loses_member_and_grant_keys`
