# L81: labels of unequal racks lower the margin to 3 for good

Status: fixed.

- **Found by** a model that tested racks.
- **Symptom.** 37 machines were labelled as racks of 31 and six of 1. After `wait` the margin was 3, and 4 losses destroyed the batch.
- **Cause.** A rack move ranked the racks before the machines, and a margin move could not raise the rack cost. So secondaries went to the machines of their stripe's parity, and stayed.
- **Fix.** A rack move may add no weak secondary. A margin move may raise the rack cost while the rack margin holds, and may move the parity chunk instead. Where no single move works,
  `find_move_group` adds the moves that make up for it, and the job publishes them together. Each step lowers the pair (weak secondaries, rack cost), so the moves end.
  P1 no longer excepts clusters with fewer than 7 live racks.
- **Check.** 369 random layouts of 2 to 10 racks were simulated. All kept a margin of 4 throughout their labelling. Of the 118 with 37 or more machines that the former moves had left at 3, all returned to 4, two by
  giving up a rack margin that fewer than 7 racks do not promise. With 7 or more racks, 7 of 176 labellings ended at a rack margin of 1. Their stripes were wider than the racks can hold, and `wait` names `admin restripe`.
- **Rejected.** Up to 3 moves at an equal cost within a group mended none of those 7.
- **Cost.** Such a stripe may keep a rack margin of 1 where it used to get 2 by giving up the fourth machine.

**Regression tests.**

- `MarginKeeping.LabelsKeepFourLossesAndAddTheRacksThatFit`
- `MarginKeeping.RepairAfterTheLossOfOneOfSevenRacksRestoresFourLosses`
- `tests/fault/test_step_margins.py::test_growth_and_unequal_racks_keep_the_margin_of_four`
