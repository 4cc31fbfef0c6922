# H136: the first host of a seventh rack fails the running ingests

Status: fixed.

- **Found by** a model that tested racks.
- **Symptom.** An ingest with stripes of 20 failed at its commit, because six racks and one host hold only 19 at 3 for each rack. New labels did the same to finished parts.
- **Cause.** The commit refused a stripe that was too wide for the racks, although an ingest cannot change its width.
- **Fix.** Such a stripe is committed, like one that was committed before the labels. A stripe that the racks can hold still waits for its spread.
- **Exception.** A `--position-fields` batch is still refused: [L92](L92-running-ingest-ends-rack-tolerance.md).
- **Cost.** That commit waits for the second layout. If that does not give the batch the promised rack margin, `wait` names `admin restripe`.

**Regression tests.**

- `tests/fault/test_rack_losses.py::test_commit_waits_until_its_stripes_survive_a_rack`
- `tests/fault/test_rack_losses.py::test_batch_that_is_too_wide_survives_a_rack_after_its_commit`
