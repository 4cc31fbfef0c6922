# H15: `wait` returned with 4 of 7 voters

**Found by** a model that tested the operator's procedures.

**How it showed.** In a rolling reboot of 7 hosts, `wait` exited with 0 before 3 coordinators were back, and the next 3 reboots stopped all scans.

**Cause.** As in H14.

**Fix.** `wait` probes the voters, and succeeds only if all 7 follow a leader. Its timeout names those that do not.

**Options.** Waiting only for voters whose nodes are back would keep `wait` usable on 7 hosts with one lost, but would return while hosts are still rebooting.

**Tests.** `test_wait_covers_rejoining_voters`, `test_wait_needs_the_voters_of_rebooting_machines`.

**Cost.** With fewer than 7 running coordinators, `wait` no longer succeeds. It still starts the repairs, and `status` still shows when the chunks have settled.

**Regression tests.**

- `tests/fault/test_voter_replacement.py::test_wait_covers_rejoining_voters`
