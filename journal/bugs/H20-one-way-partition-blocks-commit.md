# H20: a one-way partition of one machine blocks the commit

- **Found by** a model that tested the part `history`.
- **Symptom.** With the connections that one machine opens dropped, `--commit` failed after 120 s with "awaits repair", while `status` said "settled".
- **Cause.** The commit asks only nodes with heartbeats. The leader counted any node that answered its polls, so it repaired nothing.
- **Fix.** The leader ignores the answers of a node whose heartbeats have been absent for 15 s.
- **Tests.** The regression test below; `test_node_that_only_answers_counts_as_down`, which fails on 727122b.
- **Cost.** The commit waits for those 15 s and the repair.
- **Options.** The commit could ask all nodes, but such a node refuses every user once its access lease ends, so its chunks must not count.
  `node_timeout_seconds` as the limit would let an overloaded leader start repairs after 5 s.

**Regression tests.**

- `tests/fault/test_commit_availability.py::test_commit_with_one_way_partition`
