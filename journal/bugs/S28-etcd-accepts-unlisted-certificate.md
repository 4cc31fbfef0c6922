# S28: etcd accepts a revoked host's certificate whose serial number is not listed

Status: fixed.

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
- **Third fix.** The exclusion ended when a coordinator with a valid key appeared at that address, and the unlisted certificate worked again.
  Only the etcd root of 0.1.0 has `pathlen:0`. Under it the exclusion now stays. Each supervisor reports its certificate, and the others add the
  successor's to their members' roots, where etcd accepts exactly that certificate.
- **Scope.** An address that several coordinators with valid keys share, as with `cluster up`, is not excluded. It is no lost host, since the
  cluster still runs on it. Nor can etcd exclude a DNS name that ends in a dot, or the parent domain of several coordinators. There only the serial numbers apply.
- **Options.** Refusing the successor would leave such a cluster with 6 voters after a key's replacement. An intermediate authority for new
  certificates is impossible under `pathlen:0`. A new etcd root would end it, but etcd reads its roots only at its start, and the former root must be dropped. A TLS
  proxy in front of etcd could check keys. Neither was built.
- **etcd's name checks** were examined in its issues and documentation, and not built. In 3.4, `--client-cert-allowed-hostname` and
  `--peer-cert-allowed-cn` take one name ([etcd issue 11728](https://github.com/etcd-io/etcd/issues/11728)). The `etcd.crt` of 0.1.0 has only
  its machine's name and address, so hosts share none. A shared name needs a new certificate on every host first, and would lock
  out a host that was down meanwhile. etcd's users do not guard the peer port, and its JSON gateway, which the coordinators call,
  [does not authenticate by certificate](https://github.com/etcd-io/etcd/pull/10366).
- **Tests.** `test_revoked_host_cannot_reach_etcd`, also with `--restore` and `--reused-address`. The last now creates an etcd root
  like that of 0.1.0, and also requires that all members accept the successor before and after a renewal.
  It signs the unlisted certificate with `openssl`; the tester used the programs of 0.1.0. `test_etcd_refuses_each_kind_of_address`
  covers DNS names and IPv6, and `test_new_keys_rejoin_at_revoked_address` the end of an exclusion.
- **Cost.** One call to each server for each revocation of a machine. The members restart in turn once more when a revoked address is reused.
  Under a root of 0.1.0 they do so for each renewal of the successor, which counts as down until then. With 1 or 4 successors among 7 healthy voters, no scan failed
  during a renewal. When 2 or 3 successors were renewed while another voter was being replaced, the 7 voters were back after 17 to 87 s, with a start without a quorum in the
  slowest of those runs; one more run was ended after 90 s. Other clusters lose nothing.

**Regression tests.**

- `tests/fault/test_revoked_hosts.py::test_etcd_refuses_each_kind_of_address`
- `tests/fault/test_revoked_hosts.py::test_new_keys_rejoin_at_revoked_address`
- `tests/fault/test_revoked_hosts.py::test_revoked_host_cannot_reach_etcd`
