# H74: In an upgrade, drained machines outvote a machine list with at most 3 of their machines

Status: fixed.

- **Found by** the model that tested the part `restarts`, with the programs of 727122b. The fix of H58 was incomplete.
- **How it showed.** 8 of 15 hosts are drained, and 4 more are later replaced and scrapped. The upgrade starts the 8, and the
  catalog waited for the scrapped 4.
- **Cause.** Only 3 machines of the old list hold another one, so `select_machine_list` counted 8 copies against 7.
- **Fix.** With at most 3 faults, all but 3 machines of the current list hold it. So a selected list that fails this test yields to one
  of the same version that passes it, and the current list never yields within those faults.
- **Rejected.** Ranking every list that passes first. While machines boot, the current list fails the test, and one old disk could then
  restore an early list of 4 machines. So the list must also be on writable disks of 4 machines.
- **Tests.** `test_upgrade_awaits_no_retired_machine[later-hosts]`, which writes the lists as 727122b left them; `MachineListTest`.
- **Cost.** None.

**Regression tests.**

- `tests/fault/test_machine_lists.py::test_upgrade_awaits_no_retired_machine`
