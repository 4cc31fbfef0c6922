# L90: reboot beside full disks ends rack tolerance

Status: open.

- **Found by** a model that tested the part `margins`.
- **Symptom.** If every disk outside one rack is full, a reboot during `wait` can move a fourth primary of a stripe into that rack, and the returned copy is deleted. `wait` warns, and that rack's loss then destroys cells of a batch with `--position-fields`.
- **Fix.** None has been tried. `JobPlanner::retain_surplus_copies()` keeps a surplus copy only while a move is planned, and a full node is no target. A move should adopt a current copy that raises a margin, also on a node that accepts no chunks.

## The report

Its causes come from reading the code.

- Promise: P6; P1 (no move lowers the rack margin). At fd2766f0, 2 of 2 runs; the control passes. Not run with the release.
- Script: `reboot_beside_full_disks_ends_rack_tolerance.py`.
- Trigger: 7 racks, `--position-fields`, the disks outside r1 are full (`reserved_bytes`), and one of those hosts reboots during a `wait`. With all hosts live again, `stripe_rack_margin` is 0 instead of 1, and r1's loss destroys cells. One run with only 4 of 13 disks full did not show it.
- Cause (from the code): the repair takes any machine (documented), and so a fourth primary goes to r1. The returned copy would restore the spread, but its node accepts no chunks, so no rack move adopts it, and `retain_surplus_copies` keeps it only while the job has a transfer.
- Mitigation: `wait` exits with 0 but warns; `rack_margin` was already 0 for the full record set.

**Test,** which runs `tests/reproducers/margins/reboot_beside_full_disks_ends_rack_tolerance.py` and is expected to fail:

- `tests/reproducers/test_open_bugs.py::test_promise_holds`
