# H25: `recover-catalog` never started if voters were lost during a replacement

Status: open.

**Found by** a model that tested the catalog.

**Symptom.** With 8 members and 4 logs, the recovery timed out, also with `--allow-incomplete`.

**Cause.** Any 4 logs counted as a quorum, also a learner's, and also among 8 voters. So the supervisors kept waiting for
an election that could not happen.

**Fix.** The gossiped member list can be one change behind etcd's. So 4 logs still try to start, but after 8 s without a
leader a recovery is allowed unless the logs are a majority both of the members and of the voters.

**Tests.** The regression case H25; `ColdStart.FourLogsOfEightMembersAreNoCertainQuorum`.

**Cost.** None.

**What remains.** The script passed in two whole runs of the tests, and showed the bug in a third: with 8 members, one of them
a learner, both recoveries timed out with "this coordinator runs no etcd member". The cause of that case is unknown, and no
fix has been tried.
