# S41: an admin past the end date could recover the catalog

Status: fixed.

- **Found by** a model that tested the fix of [S33](S33-recovery-accepts-revoked-keys.md).
- **Symptom.** All coordinators' directories were restored from before an admin's end date was set. That admin's
  `recover-catalog --allow-incomplete` succeeded, although every node had the date.
- **Cause.** The nodes' reports had only revocations.
- **Fix.** Each node also says whether the caller's end date has passed, and the recovery is refused if most of those that answer do.
- **Rejected.** One such report is not enough, because an end date can be moved, and a node can have an old disk or a wrong clock.
- **Test.** `test_expired_admin_cannot_recover_catalog`.
- **Cost.** One field in a request and one in its response.

**Regression tests.**

- `tests/fault/test_revoked_hosts.py::test_expired_admin_cannot_recover_catalog`
