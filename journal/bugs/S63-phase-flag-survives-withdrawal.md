# S63: assumed calls reveal that a withdrawn sample had an unphased call

Status: fixed.

- **Found** by a model that reviewed the phasing of derived and assumed calls.
- **Symptom.** If the only unphased calls of a batch were a withdrawn sample's, its assumed calls stayed `0/0` beside stored calls that
  were all phased. Likewise they stayed `0|0` if only that sample had a phased call.
- **Cause.** Ingest recorded `is_fully_phased` once for the batch.
- **Options.**

  | Option | Effect |
  |---|---|
  | No batch with a withdrawal is fully phased | Needs no new field, but any withdrawal makes a phased panel unusable for Beagle |
  | The erasure measures the phase again | The leak lasts until then, and each erasure reads GT of the whole batch |
  | Ingest records a phase per sample (chosen) | A byte per sample in the manifest, and only where a withdrawal can change the flag |

- **Fix.** The coordinator computes the flag from the remaining samples, and sends clients no `sample_phases`. So a withdrawal can change
  the phase of a freeze's assumed calls, to that of a batch that never had the sample. A running scan keeps its description. A dataset
  plans each chunk again, so it depends on the flag, and fails when that changes. No released version has the flag, so no batch needs a
  migration.
- **What remains.** The stored manifest keeps the byte, as it keeps the sample's name and ploidies.
- **Tests.** `tests/cluster/test_withdrawn_phases.py`, and `tests/unit/matrix/sample_phases_test.cc`.
- **Independent check.** A second model compared 28 batches after a withdrawal with batches that never had the sample. The calls were phased, unphased, haploid,
  half-missing and missing. The cells were equal in the default, split and merged views, at once and after the erasure.
