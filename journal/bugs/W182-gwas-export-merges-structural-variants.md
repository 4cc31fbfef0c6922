# W182: the GWAS export gives two structural variants one ID

Status: fixed.

- **Found by** a model that followed the guide as a geneticist.
- **Symptom.** `plink2 --pmerge-list` joined two `<DEL>` of one POS, and their carriers became missing.
- **Cause.** `%CHROM:%POS:%REF:%ALT` does not identify a symbolic allele, or a row that a batch lists twice.
- **Fix.** In a PGEN, an ID with `%ALT` and without `%END` gets `:END` if the row's span is not that of REF. An ID that still repeats at its position,
  as for two `<INS>` of different lengths, gets `:2`, `:3` and so on.
- **Rejected.** `%END` in the recipe's format changes every ID, and does not separate insertions. An error for a repeated ID leaves no way to export
  both rows.
- **Cost.** Those IDs differ from the ones of `bcftools annotate`. A number depends on which rows are exported.

**Regression test.**

- `tests/python/test_analysis_recipes.py::test_gwas_export_keeps_structural_variants_apart`
