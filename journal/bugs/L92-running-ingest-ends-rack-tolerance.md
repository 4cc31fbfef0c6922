# L92: `status` ignores a running ingest that is too wide for new racks

Status: fixed.

- **Found by** a model that tested the fix of [H136](H136-seventh-rack-fails-running-ingest.md), which caused it.
- **Symptom.** 13 hosts got the labels of 7 unequal racks while an ingest ran. `wait` returned without a warning and `status` showed a rack margin of 3, which the manual names as the proof of the protection.
  The ingest was then acknowledged with 4 primaries in one rack, and that rack's loss destroyed it.
- **Cause.** A running ingest keeps its width, and the margins counted only the stripes that it had already recorded.
- **Fix.** The commit of a `--position-fields` batch that is too wide for the racks is refused with the remedy, whether labels, a new rack or a cancelled drain caused that.
  Besides, if the racks hold less than a stripe for all machines, each running ingest that began before the latest change of a node counts as a rack violation with a rack margin of 0. So `wait` names `admin restripe`, and the protection is not claimed.
- **Cost.** Such an ingest must be repeated. The status does not use an ingest's width. So on such unequal racks, a new or readdressed node also gives a rack margin of 0 until the running ingests end.
- **Second fix.** A model lost a batch with both layouts, whose ingest had run during `drain --cancel`: it was acknowledged before its second layout, and the status ignored a change of the drains.
  The commit of a stripe that is too wide now waits until its chunks survive a rack. Maintenance builds those secondaries like a commit's repairs, also during a pause, and the client waits while they progress.
- **Rejected.** The status alone, which was the first fix: the batch was still acknowledged, and never gained the tolerance of a rack. Refusing every such commit is H136.
  Holding only the acknowledgment: the batch would be visible before it is protected.

**Regression tests.**

- `tests/fault/test_rack_losses.py::test_rack_margin_counts_a_running_ingest_that_is_too_wide`
- `tests/fault/test_rack_losses.py::test_batch_that_is_too_wide_survives_a_rack_after_its_commit`
- `tests/fault/test_rack_losses.py::test_ingest_beside_a_cancelled_drain_survives_a_rack`
