# W147: bounds of AC and PGEN ignore an allele's calls in another row

Status: fixed.

- **Found by** a model that compared answers with bcftools and plink2.
- **Symptom.** `view --max-ac 1` returns an allele with AC=4, and plink2 gets twice the frequency from the default PGEN.
- **Cause.** Only the bounds of AF checked for calls in another row.
- **Fix.** A bound of AC or of the missing fraction fails if those calls could change its verdict. A PGEN is refused at such a
  row. Both name `--split-alleles`.
- **Cost.** Such queries of several batches need `--split-alleles` or `--merge-alleles`.

Tests:

- `tests/cluster/test_frequency_bias.py::test_default_rows_use_no_part_of_the_calls_of_an_allele`
