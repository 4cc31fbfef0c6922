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
  as a plain one. Neither cell is false.
- **What a fix needs.** Take two stores with the same batches of loci, of which only the second has the plain batch. The first must give `0/0`, or a locus with an interrupted allele has no AF.
  The second must give `./.` when all batches are selected, and so for any selection. A query that reads only the batches of loci cannot tell the two apart, so it must read the unselected ones.
- **Attempt.** [A patch](../experiments/unselected-loci.patch) does that, for each block with a split row of a locus that a selected batch lacks, so other cohorts read nothing more.
  The remainder's test then passes. Two tests in the patch, which pass without it, then fail:

  | Case | With the patch |
  |---|---|
  | The plain batch is ingested while a dataset of the loci is open | A cell of that dataset changes from `0/0` to `./.` without an error |
  | The chunks of the unselected plain batch are lost | A region query of the intact batches fails |

  Pinning every batch at the start of such a query or dataset would end the first, and make the withdrawal of an unselected batch a conflict; that was not built. The second follows from any such read.
  Both are worse than a true cell that another query leaves missing, so the patch was not applied.

Tests, of which the last is expected to fail:

- `tests/cluster/test_allele_spellings.py::test_record_of_another_batch_does_not_change_a_cell`
- `tests/cluster/test_allele_spellings.py::test_locus_of_an_unselected_batch_does_not_change_a_cell`
- `tests/cluster/test_allele_spellings.py::test_locus_of_a_selected_batch_does_not_change_a_cell`
- `tests/cluster/test_allele_spellings.py::test_region_and_variant_list_give_one_cell_beside_loci`
