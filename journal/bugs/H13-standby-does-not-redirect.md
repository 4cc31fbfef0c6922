# H13: growth and a rolling reboot locked earlier users out

**Found by** a model that tested the operator's procedures.

**Symptom.** All votes had moved to hosts that a user's `client.toml` lacked. With every machine running, `view` failed with
"this coordinator runs no etcd member".

**Cause.** A standby knew the voters, but did not tell the client.

**Fix.** A standby's refusal ends with `voter_addresses=...`, and the client's next round tries those first, in random order.
TLS still verifies each of them. The session then prefers the one that answered.

**Test.** The regression test below.

**Cost.** A command with such a configuration first spends one round on its standbys.

**Regression tests.**

- `tests/fault/test_retired_hosts.py::test_standby_redirects_clients`
