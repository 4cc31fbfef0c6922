# H38: A truncated `etcd.crt` or a foreign `ca.crt` took effect

- **Found by** a model that tested the part `access`.
- **Symptom.** The etcd member failed every new handshake, or the host refused every user.
- **Cause.** `TlsContext` loaded any parsable roots. etcd reads the operator's file for each connection.
- **Fix.** A reload needs a root that has signed the process's own certificate. etcd and its clients read the last valid certificate and key from one in-memory file of the coordinator.
  A `ca.crt` that ends within a BEGIN line, which a reviewing model saw take effect, is invalid too. One that ends exactly after a root is a valid file.
- **Options.** A copy in the data directory would put the private key into its backups, and could not be renewed on a full disk.
- **Tests.** `test_invalid_certificate_file_is_ignored`, `tests/cluster/test_certificate_reload.py`.
- **Cost.** A renewed `etcd.crt` takes effect up to 250 ms later. etcd opens the copy through `/proc`, which file capabilities on the coordinator's program would forbid.

**Regression tests.**

- `tests/cluster/test_certificate_renewal.py::test_invalid_certificate_file_is_ignored`
