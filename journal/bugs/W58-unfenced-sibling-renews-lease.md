# W58: nodes that had missed a fence renewed the lease of a replaced catalog

**Found by** a model that tested the core.

**Symptom.** On 4 voters only one of two nodes ran during a recovery. Those machines were then cut off, and their other nodes
ran instead. Their coordinators listed a withdrawn sample for as long as the script asked.

**Cause.** Both the recovery and the lease took any one node for its machine.

**Fix.** Since [L22](L22-siblings-confirm-abort.md) the recovery refuses unless those nodes had already left the machine list.
For that remaining case, the lease's probe asks every node of its machines. If fewer than half answer, only machines whose
nodes all answer count. Requiring that always would stop the scans of a small cluster with a few dead disks.

With half of the probed nodes, none of them fenced, a replaced catalog still renewed its lease. The script's `--all-machines`
listed the withdrawn sample for all 12 s. To the nodes, that looks like a dead disk in each machine, so the coordinators decide: partly
answering machines count only if all but 3 of the known voters and standbys answer without a later epoch. A recovery needs 4 of them.
That costs one round of supervisor probes for each lease while fewer than 4 machines answer completely.

**Test.** The regression test below. The original script no longer reaches its trigger, because its recovery is refused. It now
pauses the siblings first, and waits until the machine list lacks them. With only the fix of L22 it then shows the bug.

**Cost.** The probe, once a second, calls each node of up to 12 machines instead of one.

**Review.** A model that reviewed the fix found a regression. Repaired disks and retired machines stay registered, so with 2
such disks and 3 machines down, fewer than half of 14 nodes answered, and scans failed. A probe that falls short now also
succeeds if its nodes cover the machine list. A leader without a lease rewrites that list only if it covers it, or the cut-off side
would grant itself one. Test: `test_repaired_disks_leave_three_losses_and_an_upgrade_possible`.

**Regression tests.**

- `tests/fault/test_outdated_catalogs.py::test_unfenced_sibling_renews_no_replaced_epoch`
