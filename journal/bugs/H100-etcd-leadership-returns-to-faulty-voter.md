# H100: etcd's leadership passes among voters that lose their large packets

Status: fixed.

- **Found by** a model that reviewed the fix of [H98](H98-etcd-leader-drops-large-packets.md).
- **Symptom.** The first 3 voters lose the packets of over 1,500 bytes that they send, and one of them leads. On an overloaded machine,
  an ingest failed with a timeout in 3 of 4 runs, and took 48 s in the other.
- **Cause.** The leader's supervisor stops its member. To rejoin, the member needs a new term, so `fence_former_state` moves the
  leadership to the first follower. If that machine has the fault too, writes stall for another 12 to 14 s, and its rejoin repeats this.
- **Fix.** Every transfer takes its successor from [one rule](../leader-choice.md), which avoids a member that cannot send a large
  response. A leader without commits is also sampled more often, which shortens each stall.
- **Limit.** Raft's own election after a stop can still choose a faulty voter, which is then stopped in turn. With that and the
  faulty coordinators' timeouts, the ingest still failed in 5 of 20 runs, until [both became shorter](../etcd-failover.md).
- **Rejected options:**
  - A random successor can be faulty too, and members that return together would no longer share one transfer.
  - The election after the stop could count as the new term. That needs a proof that its winner knows nothing of the member's log.
  - Reports could name a recent stop, and successors without one be preferred. Each faulty voter could still lead once.
- **Test.** `test_leadership_avoids_faulty_voters`.

**Regression tests.**

- `tests/fault/test_etcd_leader_faults.py::test_leadership_avoids_faulty_voters`
- `CommitMonitorTest.BarrierFollowsWritesAndElectionsButNotAnotherBarrier`
- `EtcdLeadership.FaultyLeaderHasOneSuccessorWhichLosesNoPackets`
