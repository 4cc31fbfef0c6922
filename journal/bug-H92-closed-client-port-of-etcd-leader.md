# H92: No member could join while the etcd leader's client port was closed

Status: fixed.

- **Found by** a model that reviewed the fixes of the etcd supervisor, which also gave the cause and proposed the fix.
- **How it showed.** Only the client port of etcd's leader dropped the other machines' packets. A dead voter was never replaced, a
  rebooted one never started its member, and `wait` timed out.
- **Cause.** A member joins only in a new term, and requested the transfer at the leader's client port.
- **Fix.** After a failed request, its report names the term that must end. After 5 s, the leader's supervisor moves the leadership
  through its own member, unless that term has ended. The term is constant until the member starts, so a member that cannot start does
  not move the leadership forever.
- **Test.** `record/etcd_leader_with_closed_client_port.py`, also with `--reboot`.
- **Not covered.** By the code, a client port that refuses its own machine too permits no transfer. That was not run.
- **Cost.** One field in a report.
