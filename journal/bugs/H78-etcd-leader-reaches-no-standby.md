# H78: A dead voter was not replaced while etcd's leader reached no standby

Status: fixed.

- **Found by** a model that broke random links, which also gave the cause.
- **How it showed.** `wait` timed out with "the catalog has 6 of 7 voters", although 5 voters reached 4 standbys.
- **Cause.** Only the leader replaces voters, and only with standbys that it hears itself.
- **Fix.** Each supervisor reports the standby that it would choose. A leader that needs one, and for 5 s has none, moves the leadership to
  a healthy voter whose standby it does not hear. `wait` and `drain` count that standby too.
- **Rejected.** A flag without the address: it stays set for a moment after the last standby has joined.
- **Test.** `test_replacement_while_leader_reaches_no_standby`.
- **Cost.** One field in a report.

**Regression tests.**

- `tests/fault/test_voter_replacement.py::test_replacement_while_leader_reaches_no_standby`
