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
- **Second report.** A model that tested the fix found that `ATT>A` beside `AT>A`, and a SNP in a record that starts earlier, still counted as REF. The search now
  groups the alleles by their normalized position, whatever their length. Such a record's other alleles that overlap the weight's are subtracted too. A rival allele at a later base of
  a multiallelic record makes the weight ambiguous. Separate records of another batch are [W198](W198-other-batch-makes-reference-weight-unscorable.md).
- **Third report.** With `-f`, the carriers of a failing record counted as REF if their batch had a passing one there too. That batch is now missing.

Tests:

- `tests/cluster/test_variant_meaning.py::test_reference_weight_omits_the_alleles_of_other_batches`
- `tests/cluster/test_reference_weights.py::test_other_spelling_of_another_batch_is_not_the_reference`
- `tests/cluster/test_reference_weights.py::test_other_allele_of_a_later_base_is_ambiguous`
- `tests/cluster/test_reference_weights.py::test_batch_with_a_failing_record_has_no_call`
