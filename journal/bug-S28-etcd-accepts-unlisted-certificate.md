# S28: etcd accepts a revoked host's certificate whose serial number is not listed

Status: open.

- **Found by** a model that tested the operator's procedures.
- **Symptom.** `user revoke --machine` exited with 0, and the host's `etcd.crt` still read the catalog.
- **Cause.** etcd revokes by serial number, and the revocation had only those that the serving coordinator knew.
- **Fixed.** The coordinator now asks every reachable server for that machine's keys in any list that it has had. That ends the case of
  a restored set-up directory (the script's `--restore`). A later `--certificate` now also adds its serial number to a key that is
  already revoked; it used to change nothing.
- **Second fix.** Release 0.1.0 kept no list. If its `cluster renew` ran after a host's retirement, only that host has the
  certificate, whose serial number is random. But every `etcd.crt` has its host's address as an alternative name, etcd applies a root's name
  constraints, and it does not verify a root's signature. So each supervisor gives its member a copy of the root that excludes the addresses of
  revoked etcd keys. The members restarted for a revocation anyway.
- **What remains.** A coordinator with a valid key at the same address must be accepted, so the exclusion ends when one appears, and the
  unlisted certificate works again. Give the successor another address, or pass the old `etcd.crt` to `--certificate`.
  Keeping the exclusion, and adding the successor's certificate as a root of its own, was not built: each of its renewals would
  lock it out until all members had restarted.
- **Options.** A new etcd root would end it, but etcd reads its roots only at its start, and the former root must be dropped. A TLS
  proxy in front of etcd could check keys. Neither was built.
- **etcd's name checks** were examined in its issues and documentation, and not built. In 3.4, `--client-cert-allowed-hostname` and
  `--peer-cert-allowed-cn` take one name ([etcd issue 11728](https://github.com/etcd-io/etcd/issues/11728)). The `etcd.crt` of 0.1.0 has only
  its machine's name and address, so hosts share none. A shared name needs a new certificate on every host first, and would lock
  out a host that was down meanwhile. etcd's users do not guard the peer port, and its JSON gateway, which the coordinators call,
  [does not authenticate by certificate](https://github.com/etcd-io/etcd/pull/10366).
- **Tests.** `procedures/revoked_host_reaches_etcd.py`, also with `--restore`; with `--reused-address` it is expected to fail.
  It signs the unlisted certificate with `openssl`; the tester used the programs of 0.1.0. `procedures/etcd_refuses_each_kind_of_address.py`
  covers DNS names and IPv6, and `procedures/new_keys_rejoin_at_revoked_address.py` the end of an exclusion.
- **Cost.** One call to each server for each revocation of a machine. The members restart in turn once more when a revoked address is reused.
