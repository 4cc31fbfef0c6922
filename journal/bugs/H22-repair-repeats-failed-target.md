# H22: Repair kept choosing a failed target

**Found by** a model that checked histories under faults.

**How it showed.** With one machine killed and another unable to reach the nodes, a commit failed after 120 s. One slot had gone to that node 8 times.

**Cause.** A failure only added to a node's cost, and `select_node` ranks by margin before cost. All failures were forgotten together every 10 s.

**Fix.** `MachineExclusions` excludes the machine for 10 s, doubling up to 160 s. It is a filter, and only when it leaves no candidate does the machine with the fewest failures get the transfer. In one run the commit then took 19 s.

**Tests.** `test_repair_avoids_partitioned_target`, `RepairScheduler.RetryAvoidsEveryMachineThatHasFailed`.

**Cost.** A chunk may go to a machine where it adds less margin, and need another move.

**Regression tests.**

- `tests/fault/test_commit_availability.py::test_repair_avoids_partitioned_target`
