# D47: After a machine's revocation, `cluster up` reported a lost catalog

Status: fixed.

- **Found by** a model that tested the operator's procedures.
- **Symptom.** It advised `recover-catalog` although the catalog served, and returned without waiting for readiness.
- **Cause.** It awaited every server. The revoked coordinator reaches no peer, so it reported too few etcd members.
- **Fix.** It reads the revocations in the servers' `access_state` files, names the servers with a revoked key, and awaits the others.
- **Rejected.** Asking the coordinators races with their start: the revoked one may be the only one that answers yet.
- **Test.** `test_cluster_up_ignores_revoked_machine`.
- **Cost.** One small file is read for each server.

**Regression tests.**

- `tests/fault/test_revoked_hosts.py::test_cluster_up_ignores_revoked_machine`
