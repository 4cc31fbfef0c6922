# H60: Hosts with the files of 0.1.0 refuse new users' certificates

- **Found by** the model that tested the part `procedures`.
- **How it shows.** A user who renewed while the new files had reached 7 of 20 hosts could no longer ingest.
- **Cause.** The root of 0.1.0 has the path length 0, so a host that knows no other root refuses a chain with an issuer.
- **Fix.** A coordinator signs nothing with its issuer while a reachable server has that root as its current one, and names
  the remaining step. The user keeps the certificate that works.
- **Test.** The regression test below. The tester's version needed the programs of 0.1.0, so this one uses the
  stored cluster, and verifies the certificate under the host's roots.

**Regression tests.**

- `tests/cluster/test_host_keys.py::test_former_hosts_accept_new_issuer`
