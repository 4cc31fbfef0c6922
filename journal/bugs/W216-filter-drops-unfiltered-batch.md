# W216: `-f PASS` drops a batch's carriers and keeps its non-carriers

Status: fixed.

- **Found by** a model that tried the leads on cells.
- **Symptom.** A batch whose FILTER is `.` was missing where it lists the allele and reference elsewhere. AF was defined: 0.25 for 0.625.
- **Cause.** An empty FILTER failed like any other.
- **Fix.** The row has no AF, and a bound of AF fails and names `-f PASS,.`. A batch under `--unlisted missing` is left out of every row alike, and leaves AF defined.
  Letting `.` pass would differ from bcftools, and a refusal would need a scan of all sites.
- **Cost.** AC and its bounds still count only the passing records, as the filter asks.

Tests:

- `tests/cluster/test_assumed_coverage.py::test_filter_that_drops_an_unfiltered_batch_leaves_no_frequency`
