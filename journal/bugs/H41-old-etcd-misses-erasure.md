# H41: with a copy of etcd from just before an erasure, a batch was unreadable

**Found by** a model that tested the records on the nodes.

**Symptom.** `view` failed with "no readable source", and `recover-catalog` printed "nothing was changed".

**Cause.** The copy had every event, and the old chunks were deleted up to 30 s before a watermark covered the new stripe
record.

**Fix.** Maintenance writes such a watermark before it deletes chunks of an erased stripe, so the copy stops and is
recovered. Concurrent jobs share a write, and the periodic watermark takes the same path, so none replaces a later one.

**Test.** The regression test below.

**Cost.** Up to one write on 7 machines per erased stripe. That was not timed.

**Regression tests.**

- `tests/fault/test_outdated_catalogs.py::test_old_copy_learns_of_erasure`
