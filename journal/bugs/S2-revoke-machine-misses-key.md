# S2: `user revoke --machine` missed the key that the host really had

- **Found by** a model that tested the part `operations`.
- **Symptom.** After the set-up directory had been restored from a backup, the command exited with 0 and the host's key
  read every row.
- **Cause.** `cluster configure` made other keys for the host, and the new `listed_keys` replaced the old one. Only
  listed keys were revoked, although a server's key needs no listing.
- **Fix.** Servers keep the keys of earlier lists, so those are revoked too, in etcd as well. The revocation also covers
  the name: servers and clients refuse any server key with it, except one that is listed beside a revoked key, as a
  replacement is.
- **Tests.** `test_revocation_covers_older_setup_directory`,
  `test_revoked_machine_has_no_unlisted_key_and_accepts_a_replacement`, and
  `RevokedMachineNeedsAKeyThatIsListedBesideARevokedOne`.
- **Limit.** etcd revokes by serial number, so an `etcd.crt` that was in no list of the serving coordinator still needs
  `--certificate`.
- **Cost.** A host accepts a replacement key only once it has the new `listed_keys`.
- **Options.** Refusing the name's certificates from before the revocation would depend on the clock of set-up, and on
  certificates that are backdated by a week. Not built.

**Regression tests.**

- `tests/fault/test_revoked_hosts.py::test_revocation_covers_older_setup_directory`
