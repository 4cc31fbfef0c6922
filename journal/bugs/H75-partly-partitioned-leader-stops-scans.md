# H75: A partly partitioned etcd leader and one paused coordinator stopped all scans

Status: fixed.

- **Found by** a model that checked a record of requests under faults, which also gave the cause.
- **How it showed.** The etcd leader lost its links to 3 voters, and another voter's coordinator was paused. Every scan and write failed,
  although 5 machines were healthy and fully linked.
- **Cause.** The leader kept a Raft quorum of 4, so the other 3 got no later revision. Only 3 coordinators of that quorum could vote.
- **Fix.** A follower takes the leadership if for 5 s it sees no majority of voting coordinators, reaches a majority of supervisors,
  and reaches more than the leader reports as healthy. It uses Raft's transfer, so no entry can be lost.
- **Rejected.** Moving the leadership whenever a voter has no leader: one with a closed peer port would move it forever. Without the
  leader's count, a faulty follower could take it from a healthy leader again and again.
- **Tests.** `test_scans_survive_partly_partitioned_leader`; `Takeover.FollowerReplacesOnlyALeaderWithTooFewVotingCoordinators`.
- **Cost.** One field in a report.

**Regression tests.**

- `tests/fault/test_etcd_leader_faults.py::test_scans_survive_partly_partitioned_leader`
