# D43: Once a host was revoked, each renewal restarted every etcd member

Status: fixed.

- **Found by** a model that tested the operator's procedures.
- **Symptom.** The documents say that nothing restarts. With 3 voters down, the catalog stalled.
- **Cause.** Set-up knows no revocations, so it renews a revoked host's certificates too. Each new revoked serial number made the members
  restart, to close connections that might use it.
- **Fix.** Serial numbers that a new `listed_keys` adds to keys that are revoked already enter the CRL without a restart. Such a certificate
  has had no use: etcd refuses its address ([S28](S28-etcd-accepts-unlisted-certificate.md)), or a valid coordinator has that address and receives the files.
  The members still restart if no name constraint can express the address, or if the former list had no addresses, and for `--certificate`.
- **Rejected.** Keeping the serial number in a renewal violates RFC 5280. Asking the cluster would make `cluster renew` depend on it.
- **Test.** `test_renewal_restarts_no_etcd_member`.
- **Cost.** If a revoked host's address is in use again, and that host gets a renewed certificate before the coordinators get the
  list, a connection that it opens in between lasts until the member's next restart.

**Regression tests.**

- `tests/cluster/test_host_keys.py::test_renewal_restarts_no_etcd_member`
