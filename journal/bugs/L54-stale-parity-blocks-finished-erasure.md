# L54: beside stale parity, a recovery refuses a finished erasure after 3 losses

Status: fixed.

- **Found by** a model that reviewed the fix of [L53](L53-ambiguous-stripe-takes-interrupted-erasure.md), which caused it.
- **Symptom.** A store with [L42](L42-stale-chunk-drops-intact-batch.md)'s stale chunks, here one tile and 2 parity chunks, finished an erasure and then lost
  its catalog and the 3 holders of the new parity. The recovery refused. Stopping all 3 stale machines left 3 of 9, which is too few.
- **Cause.** The stale content has 5 readable slots and the erased version 3, which is also how an interrupted erasure looks.
- **Tried.** Taking the erased version restores this case, but is L53: the recovery exits with 0 for a stripe without parity.
- **Fix.** The erased version carries the [origin ID](../stripe-origins.md) that an event has recorded, so the stale content is no candidate.
  For an erasure of an earlier release whose catalog is lost before that event, the operator chooses with `--choose-content`, and stops no machine.
- **Test.** `test_finished_erasure_is_restored_beside_stale_parity`, and `test_finished_erasure_is_restored_beside_stale_parity`, which accepts no refusal.
- **Cost.** That of the origin IDs.

**Regression tests.**

- `tests/fault/test_interrupted_erasures.py::test_finished_erasure_is_restored_beside_stale_parity`

A second model read the fix and repeated its tests, without a finding.
