# H99: A slow disk on etcd's leader timed out concurrent writes

Status: fixed.

- **Found by** a model that ran faults under load.
- **Symptom.** Each fsync of the leader took 300 ms. Of 100 concurrent parts and a withdrawal, none finished before the first failed with
  a timeout. With that disk on a follower, all succeeded in 12 s.
- **Cause.** Every commit waits for the leader's fsync. That was shorter than the election timeout, so the member stayed the leader.
- **Fix.** The leader's report has its mean fsync duration, from etcd's metrics, in each of the last 3 seconds that had writes. If all
  exceed 25 ms, the followers report theirs. If each sample of a majority of the voters is below a quarter of the leader's
  fastest, the leadership moves to the fastest of them. No member stops, and the condition cannot hold if most disks are slow.
- **Options.** A limit on the commit latency was not built: it would cause endless elections in a uniformly slow cluster.
- **Tests.** `test_writes_survive_leader_with_slow_fsync`: the leadership moved after 9 s, and all commands succeeded in 11 s (45 s in another
  run on an overloaded machine). `test_uniformly_slow_fsync_keeps_leader` requires that neither this rule nor that of
  [H98](H98-etcd-leader-drops-large-packets.md) applies when all disks are slow or stalled. Both need `strace`.
- **Cost.** One field in a report, and one request for metrics per second on each follower of a slow leader.

**Regression tests.**

- `tests/fault/test_etcd_leader_faults.py::test_writes_survive_leader_with_slow_fsync`
- `tests/fault/test_etcd_leader_faults.py::test_uniformly_slow_fsync_keeps_leader`
