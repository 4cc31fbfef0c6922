# S63: assumed calls reveal that a withdrawn sample had an unphased call

Status: open.

- **Found** by a model that reviewed the phasing of derived and assumed calls.
- **Symptom.** If the only unphased calls of a batch were a withdrawn sample's, its assumed calls stay `0/0` beside stored calls that are all phased.
- **Cause.** Ingest records `is_fully_phased` once for the batch.
- **Options.** Record the samples that have an unphased call, and ignore the withdrawn ones. A withdrawal would then change the phase of a freeze's assumed calls.
- **Test.** `test_assumed_calls_do_not_reveal_the_phase_of_a_withdrawn_sample`, which is expected to fail.
