# W172: a one-way fault of the leader makes `list-damage` list intact chunks

Status: fixed.

- **Found by** a model that checked the clients' histories.
- **Symptom.** The leader could not connect to the nodes, whose heartbeats still arrived. Until it was replaced, `list-damage` listed healthy batches, `status` had a margin of -1, and `backup create` failed.
- **Cause.** Every node that the leader could not poll counted as lost.
- **Fix.** A listing with any lost chunk is refused retryably while such a node sends heartbeats from a writable disk, and has not answered with an error of that disk. One node suffices, since it can be the fourth beside
  3 real losses. The message names the machines. A status with an unreadable stripe is refused likewise, but only for 25 s after the contact was lost: a leader that stays is as good as any, and the operator needs the status.
- **Cost.** After a loss beyond the margin, both commands wait until the dead nodes' heartbeats have timed out.

**Regression tests.**

- `tests/fault/test_maintenance_partitions.py::test_leader_that_reaches_no_node_lists_no_damage`
