# H79: After a root rotation, every etcd.crt expired without an alert

Status: fixed.

- **Found by** a model that tested the operator's procedures.
- **Symptom.** `FidelisCertificateExpiring` did not fire with 10 days left on `etcd.crt`. After the expiry, no voter could restart.
- **Cause.** The metric covered only `server.crt`. A rotation renews that, and not `etcd.crt`, which has another root.
- **Fix.** A coordinator's `fidelis_certificate_expiry_timestamp_seconds` is the earlier of the two expiries.
- **Rejected.** Renewing `etcd.crt` in a rotation would not help a cluster that has rotated already. A second metric would need new alert rules.
- **Test.** `test_etcd_certificate_expiry_is_reported_after_rotation`.
- **Cost.** One more certificate is parsed for each scrape.

**Regression tests.**

- `tests/cluster/test_host_keys.py::test_etcd_certificate_expiry_is_reported_after_rotation`
