# D45: An invalid issuer.crt took effect at once and raised no alert

Status: fixed.

- **Found by** a model that tested the operator's procedures.
- **Symptom.** With a truncated `issuer.crt` on the coordinators, `user renew` failed, and no reload failure was counted.
- **Cause.** The issuer's files were read for each signature, and never otherwise.
- **Fix.** `IssuerCache` checks them every second, keeps the last issuer that a trusted root has signed, and logs and counts each
  failure. It never caches the root key of a host of 0.1.0.
- **Test.** `test_invalid_issuer_file_raises_alert`.
- **Cost.** Each coordinator reads three small files every second. Deleting `issuer.key` stops its use only at a restart; revoking it still does at once.

**Regression tests.**

- `tests/cluster/test_host_keys.py::test_invalid_issuer_file_raises_alert`
