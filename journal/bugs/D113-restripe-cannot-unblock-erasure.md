# D113: a restripe could not finish an erasure that lacks machines

- **Found by** a model that tested the erasure beside drains and dead machines.
- **Symptom.** With stripes of 11 slots and 7 live machines, `status` named `admin restripe` as the remedy. It failed with `required_machine_count=8 writable_machine_count=7`.
- **Cause.** A restripe took an ingest's width, which counts dead machines that hold chunks and leaves 3 to spare. Since S78's fix, an erasure lacks machines only when 4 are absent.
- **Fix.** If the batch awaits an erasure and too few machines are writable for that width, the width is that of the writable machines.
- **Review.** A model found that the command failed at an earlier batch without a withdrawal. Batches that await an erasure now go first; the command still exits with 1 at the others.
- **Other option.** Without the remedy, the live machines would keep the withdrawn cells until a machine is added.
- **Cost.** The stripes are narrow, and have more parity until the next restripe: 3 parity chunks per data chunk on 7 machines. The command shows that before it asks for confirmation.

**Regression test.**

- `tests/fault/test_erasure_progress.py::test_restripe_finishes_an_erasure_that_lacks_machines`
