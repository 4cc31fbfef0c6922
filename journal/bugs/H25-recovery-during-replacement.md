# H25: `recover-catalog` never started if voters were lost during a replacement

**Found by** a model that tested the catalog.

**Symptom.** With 8 members and 4 logs, the recovery timed out, also with `--allow-incomplete`.

**Cause.** Any 4 logs counted as a quorum, also a learner's, and also among 8 voters. So the supervisors kept waiting for
an election that could not happen.

**Fix.** The gossiped member list can be one change behind etcd's. So 4 logs still try to start, but after 8 s without a
leader a recovery is allowed unless the logs are a majority both of the members and of the voters.

**Tests.** The regression tests below; `ColdStart.FourLogsOfEightMembersAreNoCertainQuorum`.

**Cost.** None.

**A second cause.** The script still showed the bug in about one run of three. A learner has no election timeout, so its etcd
reports its last leader for good. Its supervisor passed that on, and while any member reports a leader, no recovery starts. That
needs a learner that has heard from the leader and is not yet promoted.

A learner now reports a leader only while another member does. `test_recovery_beside_orphaned_learner` delays the
learner's etcd and pauses the voters' coordinators, so it needs no race. It showed the bug before this fix and passes after it
(one run each).

**A wrong guess.** The stale report should also have blocked a plain restart of the voters. It does not, because a supervisor
asks its member only while 4 members run.

**Regression tests.**

- `tests/fault/test_recovery_availability.py::test_recovery_beside_orphaned_learner`
- `tests/fault/test_recovery_availability.py::test_recovery_during_voter_replacement`
