# S36: After a renewal, a revocation counted a voter that lacked it

Status: fixed.

- **Found by** a model that reviewed the fixes of the etcd supervisor, which also gave the cause.
- **How it showed.** After 2 revocations and `cluster renew`, one voter's coordinator was cut off. `user revoke --machine` of a third
  host exited with 0, while that voter's etcd member accepted the host's writes.
- **Cause.** A member counted as current if it knew as many revoked serial numbers as the catalog. A renewal adds serial numbers to
  revoked keys, which the members know and the catalog does not.
- **Fix.** A report also lists a hash of each revoked server key that its sender knows. It must include each one of the catalog.
- **Rejected.** Comparing the numbers of keys: any revoked key that only a member knows would hide a missed one again.
- **Test.** `test_renewal_hides_no_missed_revocation`.
- **Cost.** 8 bytes in a report for each revoked server key.

**Regression tests.**

- `tests/fault/test_missed_revocations.py::test_renewal_hides_no_missed_revocation`
