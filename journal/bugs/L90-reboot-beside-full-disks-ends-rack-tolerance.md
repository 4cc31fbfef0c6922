# L90: a reboot beside full disks ends the rack tolerance

Status: fixed.

- **Found by** a model that tested the part `margins`.
- **Symptom.** If every disk outside one rack was full, a reboot during `wait` moved a fourth primary of a stripe into that rack, and the returned copy was deleted. That rack's loss then destroyed cells of a batch with `--position-fields`.
- **Cause.** A repair takes any machine. Only a move could restore the spread, a full node is no target, and a surplus copy was kept only while a move was planned.
- **Fix.** `find_adoptions()` records a surplus copy in place of the present one if that keeps both margins and raises one, or reduces the weak secondaries or the rack cost. Until then no copy of that stripe is deleted.
  A node without space verifies its file and renames it to the new generation. A repair without any other target adopts a copy in the same way.
- **Same mistake.** The simulator showed it for both layouts too, with the rack margin falling from 2 to 1. There a move for the machine margin of 4 took a secondary off a full disk during the outage.
  On fewer than 37 machines, such a move no longer raises the rack cost.
- **Cost.** An adoption reads the chunk once. On fewer than 37 machines with full disks, the machine margin may stay at 3 where it was 4.
- **Rejected.** Keeping every copy that raises the margin of the files: a second copy of any parity chunk does, so none would be deleted. Adopting without a new generation: a tombstone may already name the copy.
- **Limits.** While an erasure of the stripe is pending, a copy is adopted only if it raises a promised margin, because the erasure moves chunks off full disks. A copy on a read-only disk is neither adopted nor deleted.

**Regression tests.**

- `tests/fault/test_returned_copies.py::test_reboot_beside_full_disks_keeps_the_rack_margin`
- `MarginKeeping.CopiesThatReturnOnFullDisksRestoreTheMargins`
