# W139: a weight of REF counts another batch's ALT allele as REF

Status: fixed.

- **Found** by a model that tested 59e34c3b.
- **Symptom.** With `rs1 A>G` in one batch and `A>T` without an ID in another, T/T scored two copies of A.
- **Cause.** Only the records with the ID were subtracted.
- **Fix.** `SiblingSearch` reads the sites at the weights of REF, and adds every ALT allele that replaces that REF. An allele that some
  batch lists in a separate record beside the entry's stays another variant, as for plink2 on that batch. That includes an entry with `other_allele` and the
  record's ID. Any other entry with REF and one ALT names a split row.
- **Cost.** One more scan of those sites.
- **Rejected.** Subtracting a separate record of the same batch is wrong for a sample that is missing in only one of the two.

Tests:

- `tests/cluster/test_variant_meaning.py::test_reference_weight_omits_the_alleles_of_other_batches`
