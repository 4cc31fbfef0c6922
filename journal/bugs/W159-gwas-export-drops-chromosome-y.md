# W159: `--max-missing-fraction` drops all of chrY

Status: open.

- **Found by** a model that followed the guide as a geneticist.
- **Symptom.** With over 10% females, the guide's GWAS export has no chrY row.
- **Cause.** The fraction was that of all samples.
- **Fix.** On chrY it is that of the samples with a known ploidy there or haploid calls on chrX, from the manifests.
- **Remainder.** A stray call of a sample without chrY offsets a missing call of another, so a row can pass wrongly. The counts
  would have to be those of the samples with chrY alone.

Tests:

- `tests/cluster/test_frequency_bias.py::test_missing_fraction_of_chromosome_y_is_that_of_its_samples`
- `tests/cluster/test_frequency_bias.py::test_stray_call_on_chromosome_y_hides_no_missing_call`
