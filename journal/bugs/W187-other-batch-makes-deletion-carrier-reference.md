# W187: other batch makes deletion carrier reference

Status: open. The first symptom is fixed.

- **Found by** a model that tested the part `connectors`.
- **Symptom.** Batch 1 has `1000 ACGT>A` with `1/1`, batch 2 has `1002 G>C`, and batch 3 lists that SNP inside `1000 ACGT>A,ACCT`. For the
  samples of the first two, `-r chr1:1002` gave `./.` and AN=4, and `--variants chr1:1002:G:C` gave `0/0` and AN=6.
- **Cause.** Rule 2 applied at the POS of every record that lists the row, in any batch. Likewise, any batch's record could make the row an
  allele of a repeat locus.
- **Fix.** The position of a split row is that of its normalized allele. It is an allele of a locus only if all of its records are that locus.
- **Cost.** Two promises conflicted. A joint call's `CAT>CGT,C` has the deletion's carriers as `0` for the SNP. After a split, a batch with only
  `CAT>C` cannot be told from one whose caller wrote the SNP separately, where they are missing. They are now missing in both, so that SNP has a lower
  AN than the joint call, and no AF. The model of `test_split_cohort.py` requires exactly that.
- **Options.** Ignoring only unselected batches passes the script and keeps that AN, but a cell then depends on who else is selected.
- **Loci.** After the first fix, one selected batch of loci made a carrier of an interrupted allele `0/0` for an indel that another batch lists as a plain one.
  That cell is now missing. With `--all-sites`, a variant list and `score`, the records of all batches decide, so no selection changes it. A region query
  of only batches of loci does not read the others: its row is the locus's exact allele, for which the carrier is `0/0`, as in their joint call.
- **Rejected.** Deciding it from the carrier's batch alone either makes it reference for a plain allele that it may contain, or takes AF from every locus with an interrupted allele.
- **Remainder.** So a carrier of an interrupted allele is `0/0` with `-r`, and `./.` with `--variants`, if only batches of loci are selected and another batch lists the indel
  as a plain one. Neither cell is false. Agreement needs the unselected batches' sites in each region query of batches with a locus key. GATK and Strelka define RU too, so that
  would widen the snapshots of ordinary cohorts, and the store has no scan that reads a batch without adding its rows. It was not built.

Tests, of which the last is expected to fail:

- `tests/cluster/test_allele_spellings.py::test_record_of_another_batch_does_not_change_a_cell`
- `tests/cluster/test_allele_spellings.py::test_locus_of_an_unselected_batch_does_not_change_a_cell`
- `tests/cluster/test_allele_spellings.py::test_locus_of_a_selected_batch_does_not_change_a_cell`
- `tests/cluster/test_allele_spellings.py::test_region_and_variant_list_give_one_cell_beside_loci`
