# H92: No member could join while the etcd leader's client port was closed

Status: fixed.

- **Found by** a model that reviewed the fixes of the etcd supervisor, which also gave the cause and proposed the fix.
- **How it showed.** Only the client port of etcd's leader dropped the other machines' packets. A dead voter was never replaced, a
  rebooted one never started its member, and `wait` timed out.
- **Cause.** A member joins only in a new term, and requested the transfer at the leader's client port.
- **Fix.** After a failed request, its report names the term that must end. After 5 s, the leader's supervisor moves the leadership
  through its own member, unless that term has ended. The term is constant until the member starts, so a member that cannot start does
  not move the leadership forever.
- **Second fix.** A port that also refused its own machine permitted no transfer at all, and a killed member never started again. If the port dropped
  packets instead, the check of the voters' content ended that in 7 of 8 runs, by deleting the leader's intact database.
  Reports now name the leader's member ID, and a supervisor
  stops its member once others have followed it for 10 s in which it gave no status.
- **Test.** `test_member_joins_while_leader_port_is_closed`, also with `--reboot`, and `test_member_joins_while_leader_refuses_own_machine`.
- **Cost.** Two fields in a report. A leader that answers no status request for 10 s is restarted.

**Regression tests.**

- `tests/fault/test_etcd_leader_faults.py::test_member_joins_while_leader_refuses_own_machine`
- `tests/fault/test_etcd_leader_faults.py::test_member_joins_while_leader_port_is_closed`
