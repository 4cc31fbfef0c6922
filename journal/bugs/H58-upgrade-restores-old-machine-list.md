# H58: drained machines that an upgrade started outvoted the machine list

**Found by** a model that tested the operator's procedures.

**Symptom.** Under 727122b, 12 of 19 hosts were drained and switched off. The upgrade started 8 of them, and the catalog waited for the other 4.

**Cause.** That of [H57](H57-full-disks-keep-old-machine-list.md), among lists without a version.

**Fix.** A list was written to every machine that it names. If more than 3 of them hold another on a writable disk, it has been
replaced, and ranks last. Otherwise machines are counted. Counting machines alone gives 8 against 7 here. Taking the list
with the fewest such machines would let 3 old disks restore an early, short one.

**Tests.** The regression test below; the three tests of former lists in `MachineListTest`.

**Cost.** None.

**Regression tests.**

- `tests/fault/test_machine_lists.py::test_upgrade_awaits_no_retired_machine`
