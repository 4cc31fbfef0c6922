# W157: from a ploidy of 255 on, derived and assumed calls are wrong

Status: fixed.

- **Found by** a model that tested extreme inputs.
- **Symptom.** A pool of ploidy 300 is diploid where it is assumed, and missing where it is derived, with a defined AF.
- **Cause.** `DerivedCall` has 8 bits, and used 255 for "no record". `PloidyTracker` skipped wider records, so the default of 2
  applied.
- **Fix.** A ploidy of 255 is exact. A higher one is unknown, in the manifest of a new batch and in every derived call, so AF is
  undefined.
- **Stored batches.** The first fix left them, because their manifests do not differ from a diploid batch's. The sites have the width of each record's GT,
  so the maintenance leader reads them once. On a contig with a wider record than 255, all of such a batch's ploidies are unknown, since its ingest skipped that
  record for all samples.
- **Cost.** Until the leader has done that, a query that assumes reference reads each stored batch's sites on its whole contigs first. That was not timed.
  Probing only the first records would be cheap, but would miss a pool that has no call there.

Tests:

- `tests/cluster/test_frequency_bias.py::test_high_ploidy_is_exact_or_unknown`
- `tests/cluster/test_stored_declarations.py::test_stored_sample_of_a_high_ploidy_is_not_assumed_to_be_diploid`
