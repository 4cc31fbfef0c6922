# S28: etcd accepts a revoked host's certificate whose serial number is not listed

Status: open.

- **Found by** a model that tested the operator's procedures.
- **Symptom.** `user revoke --machine` exited with 0, and the host's `etcd.crt` still read the catalog.
- **Cause.** etcd revokes by serial number, and the revocation had only those that the serving coordinator knew.
- **Fixed.** The coordinator now asks every reachable server for that machine's keys in any list that it has had. That ends the case of
  a restored set-up directory (the script's `--restore`). A later `--certificate` now also adds its serial number to a key that is
  already revoked; it used to change nothing.
- **What remains.** Release 0.1.0 kept no list. If its `cluster renew` ran after a host's retirement, only that host has the
  certificate, whose serial number is random. Block that host's access to the etcd ports, or pass its `etcd.crt` to `--certificate`.
- **Options.** A new etcd root would end it, but etcd reads its roots only at its start, and the former root must be dropped. A TLS
  proxy in front of etcd could check keys. Neither was built.
- **etcd's name checks** were examined in its issues and documentation, and not built. In 3.4, `--client-cert-allowed-hostname` and
  `--peer-cert-allowed-cn` take one name ([etcd issue 11728](https://github.com/etcd-io/etcd/issues/11728)). The `etcd.crt` of 0.1.0 has only
  its machine's name and address, so hosts share none. A shared name needs a new certificate on every host first, and would lock
  out a host that was down meanwhile. etcd's users do not guard the peer port, and its JSON gateway, which the coordinators call,
  [does not authenticate by certificate](https://github.com/etcd-io/etcd/pull/10366).
- **Tests.** `procedures/revoked_host_reaches_etcd.py`, which passes with `--restore` and is otherwise expected to fail.
  It signs the unlisted certificate with `openssl`; the tester used the programs of 0.1.0.
- **Cost.** One call to each server for each revocation of a machine.
