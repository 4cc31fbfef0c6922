# H38: A truncated `etcd.crt` or a foreign `ca.crt` took effect

Status: open.

- **Found by** a model that tested the part `access`.
- **Symptom.** The etcd member failed every new handshake, or the host refused every user.
- **Cause.** `TlsContext` loaded any parsable roots. etcd reads the operator's file for each connection.
- **Fix.** A reload needs a root that has signed the process's own certificate. The case of `etcd.crt` remains.
- **Test.** `access/invalid_certificate_file_is_used.py`, which still fails for `etcd.crt`.
- **Also open.** A reviewing model saw once that a `ca.crt` which ends within its second root's BEGIN line takes effect.
