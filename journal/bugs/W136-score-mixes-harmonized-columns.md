# W136: harmonized positions are used with the original alleles

Status: fixed.

- **Found** by a model that tested 59e34c3b.
- **Symptom.** In a file of the GWAS Catalog, a C/G SNP of the reverse strand was inverted.
- **Cause.** Only `hm_pos` took precedence.
- **Fix.** `hm_chrom`, `hm_effect_allele`, `hm_other_allele` and `hm_beta` are used together.
- **Cost.** None.

Tests:

- `tests/cluster/test_variant_meaning.py::test_harmonized_columns_are_used_together`
