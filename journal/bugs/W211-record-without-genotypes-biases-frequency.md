# W211: a record with only DS removes its batch from a defined AF

Status: fixed.

- **Found by** a model that reviewed the fix of W148, as a lead. Another model reproduced it.
- **Symptom.** A batch under `--unlisted reference` is missing at a SNP inside its deletion without GT, or at the position of such a record. AF stayed
  defined, although the batch would count if it had a carrier of the SNP.
- **Cause.** The batch was classed like an ordinary no-call.
- **Fix.** It is omitted, as beside a filtered record, so AF is undefined and a bound uses both ends. A batch that defines no GT never counts, and omits nothing.
- **Cost.** Those rows have no AF. `test_record_without_genotypes_shows_no_reference_call` required one, and now requires none.

Tests:

- `tests/cluster/test_assumed_coverage.py::test_overlapping_record_without_genotypes_leaves_no_frequency`
