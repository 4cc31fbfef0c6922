# W157: from a ploidy of 255 on, derived and assumed calls are wrong

Status: open.

- **Found by** a model that tested extreme inputs.
- **Symptom.** A pool of ploidy 300 is diploid where it is assumed, and missing where it is derived, with a defined AF.
- **Cause.** `DerivedCall` has 8 bits, and used 255 for "no record". `PloidyTracker` skipped wider records, so the default of 2
  applied.
- **Fix.** A ploidy of 255 is exact. A higher one is unknown, in the manifest of a new batch and in every derived call, so AF is
  undefined.
- **Remainder.** A batch that an earlier version ingested still has assumed diploid calls for such a sample, because its manifest
  does not differ from a diploid batch's. Only a scan of its sites in every query would tell. Ingest it again.

Tests:

- `tests/cluster/test_frequency_bias.py::test_high_ploidy_is_exact_or_unknown`
- `tests/cluster/test_stored_declarations.py::test_stored_sample_of_a_high_ploidy_is_not_assumed_to_be_diploid`
