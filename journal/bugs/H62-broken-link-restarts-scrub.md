# H62: with one broken link between two voters, no long scrub ended

- **Found by** a model that tested the part `record`.
- **Symptom.** The maintenance leadership changed every 61 s, and a scrub pass of 71 s had not ended after 200 s.
- **Cause.** Each follower judged the leader by its own probes alone. A limit of 200 probes for a former leader only slowed the
  alternation. It also ended once any later leader had answered, so two machines without links to two others caused 13 elections in a test of 11 s.
- **Fix.** A process that has led replaces a leader only if a majority of the voters report that the same term fails their probes.
  So a fixed set of broken links causes at most one election per process.
- **Tests.** The regression test below, whose scrub now ends in 69 s; `test_cycle_of_broken_links_ends_the_elections`, which fails without the fix.
- **Cost.** A former leader needs one more round of calls, of up to 1 s, to replace a dead leader. `ProbeLeaderRequest` and its response have a new field each.

| Option | Result |
|---|---|
| Every follower asks the majority | Not built. A voter without a link cannot forward requests to the leader, and an existing test requires that first election |
| A former leader never replaces an unreached successor | Not built. It leaves the cycle of four links, and a dead leader could stay |
| Storing a pass's progress | Not built. Each election would still cancel the running transfers. A pass therefore still starts again after an election |

**Regression tests.**

- `tests/fault/test_maintenance_partitions.py::test_scrub_finishes_beside_broken_link`
