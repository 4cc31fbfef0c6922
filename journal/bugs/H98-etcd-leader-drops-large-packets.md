# H98: An etcd leader that lost its large packets stopped all writes

Status: fixed.

- **Found by** a model that ran faults under load.
- **Symptom.** The machine of etcd's leader lost the packets of over 1,500 bytes that it sent. Every ingest and withdrawal failed
  after 30 s, and after 70 s the leader was unchanged.
- **Cause.** etcd sends heartbeats and entries on separate connections, so no follower started an election. The supervisors checked
  only reachability and votes.
- **Fix.** The leader's supervisor reads its member's commit index and metrics every second (`CommitMonitor`). After an fsync without a
  commit, it proposes an empty entry in each round. It stops the member after 6 such samples in one term that span 4 election timeouts.
  A slow cluster still commits, stalled disks complete no fsync, and Raft deposes the leader of stalled followers, so none of them counts.
  The voters whose messages arrive must be a majority without the leader, so the stop never ends the quorum.
- **Options,** none of them built. A transfer needs a follower with the whole log. A periodic write with a timeout writes to an idle
  cluster, and cannot distinguish this fault from a stall of all machines. The supervisors' reports cannot count the followers, because the fault may drop them too.
- **Tests.** `test_writes_survive_leader_that_drops_large_packets`, where the first ingest now takes 15 s, and `commit_monitor_test.cc`. In one run
  each on an overloaded machine, it took 25 s with a limit of 600 bytes, and 25 s with losses in both directions. With losses of only
  the received packets it took 20 s, and the leader stayed.
- **Cost.** One request for metrics per second on the leader. The member returns as a follower; if it is elected again, writes stall again until the next stop.
  With several such machines that is likely ([H100](H100-etcd-leadership-returns-to-faulty-voter.md)).

**Regression tests.**

- `tests/fault/test_etcd_leader_faults.py::test_writes_survive_leader_that_drops_large_packets`
