# L76: rebalancing deletes a copy that the margin of 4 needs

Status: fixed.

- **Found by** a cluster test, after which the promise and the test were weakened. A model then destroyed 4 machines during a growth, and lost tiles.
- **Symptom.** While chunks moved to new machines, the margin fell from 4 to 3.
- **Cause.** A data primary could move to a machine with a secondary of its stripe, and so close a cycle of up to 4 slots. Two harmless moves of one job could do the same if only one was published.
  A later move mended it, but the former copy could be deleted first.
- **Fix.** Placement ranks such a machine as weak for the primary too. `MarginGuard` computes both margins for every subset of a job's moves, and a rebalancing, drain, rack or slow-disk move
  takes only a node that keeps them. While a move may still raise a stripe's margin, its surplus copies stay, and `wait` also waits for a failed one.
  P1 and `test_growth_to_24_machines_reaches_the_storage_target_beside_scans` have their former strictness again.
- **Full disks.** With 37 or more undrained machines, a drain, or an erasure that moves a chunk off a full disk, waits if no writable machine keeps the margin of 4.
- **Rejected.** Only holding back the deletion. Scans and `status` use the record, which would still have had a margin of 3.
- **Cost.** Rebalancing has fewer targets where a stripe has more rack margin than is promised. The placement tests, which simulate up to 1,000 machines, took 78 s instead of 66 to 70 s (one run, on a busy host).

**Regression tests.**

- `MarginKeeping.RebalancingAndDrainsKeepFourLosses`
- `MarginKeeping.DrainWaitsForATargetThatKeepsFourLosses`
- `MarginKeeping.RebalancingKeepsARackMarginAboveThePromisedOne`
- `tests/fault/test_step_margins.py::test_growth_and_unequal_racks_keep_the_margin_of_four`
