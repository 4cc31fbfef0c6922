# W124: `--callable` ignores a contig with another spelling

Status: fixed.

- **Found** by a model that tested 59e34c3b.
- **Symptom.** With `X` in the BED file and `23` in the VCF, the AF was 0.5 instead of 0.05.
- **Cause.** The ranges were looked up by their literal name.
- **Fix.** They are mapped to the batch's contigs when a query reads the manifest, so stored batches are corrected too.
- **Cost.** None.
- **Review.** A model found that the ranges of `23` replaced those of `25` for a batch on `X`. They are now joined.

Tests:

- `tests/cluster/test_contig_identity.py::test_callable_contig_may_have_another_spelling`
- `tests/cluster/test_contig_identity.py::test_callable_ranges_of_all_spellings_are_joined`
