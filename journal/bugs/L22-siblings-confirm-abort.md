# L22: maintenance deleted an acknowledged batch because sibling nodes answered for its record holders

**Found by** a model that tested the records on the nodes.

**Symptom.** 7 machines with 4 nodes each. etcd was restored from a copy made during an ingest, and the 7 nodes with the
commit record started late. The old catalog was admitted, expired the attempt, and deleted 51 to 53 of its 70 chunks.

**Cause.** A record is on one node of a machine, but `check_replica_coverage` counted a machine once any of its nodes had
answered. The machine list had no node IDs. Admission, recovery, the epoch claim and the evidence for an abort all use
that check.

**Fix.** The machine list names each machine's live nodes, and a machine counts only when all of them have answered. A list
of an earlier release stands for all registered nodes of its machines. The same hole existed for a node that had joined
or returned since the list was written, so a write now puts its copies on listed nodes first.

**Options.** Requiring every *registered* node needs no new field, but 4 machines with one dead disk each would then block
every restart. Writing a record to every node of a machine multiplies the fsyncs, and fails for a node that is down.

**Tests.** The regression tests below; `RecordPlacementTest.MachineHasAnsweredOnlyWithAllOfItsListedNodes` and
`RecordAvoidsNodesThatTheMachineListLacks`.

**Cost.** A restart waits for late nodes on 4 or more machines. Each acknowledged event and each watermark reads up to 15
copies of the machine list, in one more round of calls; that was not timed.

**Review.** A model that reviewed the fix found a regression: the first start after an upgrade waited for disks that had died
and been repaired long before. For a list without node IDs, a catalog with events now awaits only the nodes that hold its chunks
or that it does not know. So at that one start, a late node with a record and no chunk was still not awaited. A recovery awaits
all registered nodes. Test: `test_repaired_disks_leave_three_losses_and_an_upgrade_possible`.

**The first start after an upgrade.** That gap was then reproduced: with 7 late holders on which the restored catalog placed no chunk, `samples` exited with 0 and omitted an acknowledged batch
(`test_upgrade_waits_for_record_replicas`). Every release places a record by the same rendezvous hash, so the 7 nodes that would have received the next event can be computed. Nodes without chunks are
now disregarded only if one of those 7 has answered from its registered disk. Requiring 4 of them would also cover holders that were down at the write, but a start with 3 machines down and one dead disk could then never finish.

**Regression tests.**

- `tests/fault/test_outdated_catalogs.py::test_siblings_confirm_no_abort_of_committed_batch`
- `tests/fault/test_outdated_catalogs.py::test_upgrade_waits_for_record_replicas`
