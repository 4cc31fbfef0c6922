# H74: In an upgrade, drained machines outvote a machine list with at most 3 of their machines

Status: open.

- **Found by** the model that tested the part `restarts`, with the programs of 727122b. The fix of H58 is incomplete.
- **How it shows.** 8 of 15 hosts are drained, and 4 more are later replaced and scrapped. The upgrade starts the 8, and the
  catalog waits for the scrapped 4.
- **Cause.** Only 3 machines of the old list hold another one, so `select_machine_list` counts 8 copies against 7.
- **Test.** `procedures/upgrade_awaits_scrapped_machines.py --later-hosts`, which writes the lists as 727122b left them.
- **What remains.** No fix was tried: these lists have no version, and a lower threshold would let 3 old disks replace the
  current list. The finder stopped the drained machines until the catalog served, then started them, and later restarts worked.
