# H149: a renewal omitted the root of an absent host

Status: fixed.

- **Found by** a model that tested the part `core`.
- **Symptom.** 3 hosts were down during `cluster rotate-root`, and a user ran `user renew` meanwhile. Her `ca.crt` lacked their root, so for her they stayed down
  after their return, and her ingest failed with one more host stopped.
- **Cause.** A former root counted as unused if no server reported it within 1 s.
- **Fix.** `user renew` and `user add` write every former root while no node of some machine answers, unless that machine is drained or revoked.
- **Cost.** A user who renews while a host is down keeps trusting the former root until she renews again. After `rotate-root --finish`, no renewal writes it.
- **Options.** A running host with the root of 0.1.0 makes both commands fail, since it would refuse the new certificate. Extending that to absent hosts was
  rejected: from the upgrade until `--finish`, any one host that is down would block every renewal.

**Regression tests.**

- `tests/cluster/test_absent_servers.py::test_user_keeps_the_root_of_an_absent_host`
