# S33: Coordinators with empty or old disks accepted revoked keys in a recovery

Status: fixed.

- **Found by** a model that tested the operator's procedures.
- **Symptom.** The revoked former key of `admin` ran `recover-catalog --allow-incomplete`, and a revoked host became a voter of the
  new epoch and received the catalog. Every node had both revocations.
- **Cause.** Without a catalog, a coordinator asked only the voters for revocations ([S3](S3-returning-machine-accepts-revoked-keys.md)).
- **Fix.** While its list is unconfirmed, it asks the live nodes too: before each step of a recovery, which needs the answers of 4
  machines, and every 10 s, so that the other coordinators' etcd members refuse the host as well. The voters are asked first, so no
  node that they know to be revoked can report.
- **Limit.** A revoked host that no reachable voter knows to be revoked can report false revocations through its node, as it could
  through its coordinator. Block its address, as the procedure for a lost host says.
- **Rejected.** Checking the caller against the recovered events comes too late: the former epoch is fenced by then.
- **Tests.** `test_revoked_admin_cannot_recover_catalog` (empty disks) and `test_revoked_host_stays_out_of_recovered_catalog` (old disks).
- **Cost.** One more call to each node for each step of a recovery, which waits up to 1 s for a silent node.

**Regression tests.**

- `tests/fault/test_revoked_hosts.py::test_revoked_admin_cannot_recover_catalog`
- `tests/fault/test_revoked_hosts.py::test_revoked_host_stays_out_of_recovered_catalog`
