# H21: a maintenance leader that is cut off from the nodes stays the leader

- **Found by** a model that tested the part `history`.
- **Symptom.** An ingest failed after 121 s, and `status` reported unreadable stripes.
- **Cause.** A leader was healthy if it reached etcd.
- **Fix.** Every 2 s the leader counts the machines that send it no heartbeat or do not answer a call, and returns the count with each probe.
  Above 3, followers count too. One that does clearly better 5 times in a row takes over.
- **Tests.** The regression test below; `test_leader_without_contact_to_the_nodes_is_replaced`, for each direction, which fails on 727122b.
- **Cost.** One small call per machine every 2 s.
- **Options.** A leader that resigned on its own count would be replaced endlessly while 4 machines are really down.

**Regression tests.**

- `tests/fault/test_maintenance_partitions.py::test_leader_without_nodes_is_replaced`
