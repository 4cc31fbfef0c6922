# S3: Without a catalog, a machine that had missed revocations accepted those keys

- **Found by** a model that tested the part `access`.
- **Symptom.** Its node accepted a revoked host's deletion request, and its coordinator a revoked admin's recovery.
- **Cause.** Servers learnt of revocations only through the catalog. The server role needed no lease, and the recovery
  no confirmation.
- **Fix.** `GetAccessReportRequest` returns a server's saved revocations without a catalog. A node asks the voters
  before it serves, and every 10 s while its list is unconfirmed. Its chunk methods need a confirmation or a majority's
  reports from the last 60 s. A recovery asks first, and needs a majority for a named admin. Reported revocations are
  not passed on to servers, because a revoked host could otherwise have every key revoked through one stale machine.
- **Tests.** `test_returning_machine_refuses_revoked_keys`, and
  `ServersNeedTheReportsOfAMajorityWhileThereIsNoCatalog`.
- **A stale node that reaches no voter** still stored any server key's records. With one invented event from a revoked host, the
  restarted catalog refused every command (`test_isolated_node_refuses_revoked_record`). `PutRecordRequest` now needs the
  same lease, which every running catalog can give. A heartbeat's answer makes a node without the lease ask at once.
- **Limit.** That node still lists and returns its records and inventory. A recovery needs those while no majority
  of voters exists, and to a node that missed the revocation, the two callers look alike. What it returns precedes the revocation, so
  that host could already read it. A fence needs the endorsements of 4 machines ([S32](S32-isolated-node-accepts-revoked-hosts-fence.md)).
- **A fence with the highest epoch number** made every recovery fail, because the next number was 0
  (`test_recovery_overcomes_revoked_fence`). A node without the lease now grants no number above its Unix time in seconds,
  which leaves higher ones until 2106. A node with the lease has no limit, so only a recovery without a majority of voters may
  have to wait for the nodes' clocks to pass that fence. A limit on each claim's step was rejected: repeated claims defeat it.
- **Cost.** A node's start waits up to 1 s for a silent voter.
- **A wrong first version** refused a server's whole `ReadChunksRequest` without the lease. An empty one is the liveness
  probe, so `test_node_with_an_old_disk_serves_no_user_before_it_has_caught_up` failed. Each read is refused instead, which
  `test_node_that_reaches_no_voter_refuses_chunk_requests_of_servers` checks.

**Regression tests.**

- `tests/fault/test_missed_revocations.py::test_isolated_node_refuses_revoked_record`
- `tests/fault/test_missed_revocations.py::test_returning_machine_refuses_revoked_keys`
- `tests/fault/test_missed_revocations.py::test_recovery_overcomes_revoked_fence`
