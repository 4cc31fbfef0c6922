# W140: ALLELE_CT counts a multiallelic record once per weighted allele

Status: fixed.

- **Found** by a model that tested 59e34c3b.
- **Symptom.** Weights for G and T of `rs1 A G,T` gave 4 where plink2 has 2.
- **Cause.** Each split row counted.
- **Fix.** The search numbers the variants by record, and in each batch one row of a variant counts. Entries that name split rows, by a
  position and two alleles, count as for plink2 on the split file.
- **Cost.** None.

Tests:

- `tests/cluster/test_variant_meaning.py::test_multiallelic_record_counts_once`
- `tests/cluster/test_variant_meaning.py::test_alleles_of_one_record_add_up`
