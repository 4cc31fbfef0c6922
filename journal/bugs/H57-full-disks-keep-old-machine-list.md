# H57: full disks kept an old machine list, so a restart waited for retired machines

**Found by** a model that tested the operator's procedures.

**Symptom.** 8 of 17 disks were full, 4 other hosts were retired, and after a restart the catalog never served.

**Cause.** Lists had no version, the one on most nodes applied, and nodes that were not writable got no new one. H58 and H63 have the same cause.

**Fix.** A list has an epoch number, an etcd revision and a write count, and the greatest applies. A count alone could be outrun by
a list that reached only a node that then went down; a revision alone can decrease at a restart from old disks. Full disks get the
list too, and their failures are ignored. A sample of 15 copies prefers writable nodes of distinct machines.

**Tests.** The regression test below; `MachineListTest`; `RecordPlacementTest.LaterMachineListPrevailsOverMoreCopies`.

**Cost.** Three added fields. When the set of disks has changed, the audit reads every copy before it writes.

**Regression tests.**

- `tests/fault/test_machine_lists.py::test_full_disks_update_machine_list`
