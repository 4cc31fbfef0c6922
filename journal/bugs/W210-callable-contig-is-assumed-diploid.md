# W210: a tetraploid batch is diploid on a callable contig without records

Status: fixed.

- **Found by** a model that reviewed the fix of W110, as a lead. Another model reproduced it.
- **Symptom.** Its samples are `0/0` there, so AN is too low and AF too high. No release had this.
- **Cause.** A zone without calls has the default ploidy, 2.
- **Fix.** On such an autosome, a sample has the ploidy that it has on more than half of the autosomes with records. Without one its ploidy is unknown,
  and AF undefined. The query derives this from the manifest, so it holds for stored batches.
- **Cost.** None.

Tests:

- `tests/cluster/test_assumed_coverage.py::test_callable_contig_without_records_has_the_ploidy_of_the_others`
