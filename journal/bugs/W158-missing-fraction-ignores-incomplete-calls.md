# W158: `--max-missing-fraction` counts half calls and filtered carriers as called

Status: fixed.

- **Found by** a model that compared answers with bcftools and plink2.
- **Symptom.** A row in which half of the samples have `./0` passes 0.1. So does a merged row whose calls `-f` has made missing.
- **Cause.** The filter counted the samples with any called allele, in the stored GT.
- **Fix.** It counts complete calls, as F_MISSING does, after `-f`. `SiteTally` has the partial calls, which the counts chunks
  already tell apart.
- **Cost.** `TileCounts` has two new columns, which are empty without half calls. A node of an earlier version reports none.

Tests:

- `tests/cluster/test_frequency_bias.py::test_missing_fraction_counts_incomplete_calls`
- `tests/cluster/test_frequency_bias.py::test_missing_fraction_counts_filtered_carriers`
