# H63: one returning machine with many disks outvoted the machine list

**Found by** a model that tested the operator's procedures.

**Symptom.** A host with 12 disks was down while 4 hosts were retired. After a restart with it, the catalog waited for those 4.

**Cause, fix and cost.** Those of [H57](H57-full-disks-keep-old-machine-list.md). Among lists without a version, a machine counts once.

**Tests.** The regression test below; `MachineListTest.ThreeMachinesWithManyOldDisksDoNotRestoreAFormerList`.

**Regression tests.**

- `tests/fault/test_machine_lists.py::test_returning_machine_does_not_outvote_list`
