# W151: Hail's haploid blocks count twice

Status: fixed.

- **Found by** a model that retested the fixes of earlier bugs.
- **Symptom.** `vds.export_vcf` writes GT=`0/0` beside LGT=`0` or `./.`. AN is 9 for 4, and 673 cells of a real chrX export differ
  from its dense matrix.
- **Cause.** GT outranked LGT in every cell.
- **Fix.** In a cell that starts a FORMAT/LEN block, a haploid or missing LGT replaces GT=`0/0` wherever calls are read. That also
  corrects stored batches.
- **Cost.** A batch that defines GT, LGT and LEN is counted from its tiles, because earlier counts chunks have the uncorrected
  calls, and a forced layout needs its LGT.
- **Review.** A model found that a stored batch keeps the ploidies of its uncorrected GT, so `--max-missing-fraction` dropped the rows of chrY. That query is now refused.
- **Options.** A refusal at ingest would reject every sparse export with a male, and leave stored batches wrong.

Tests:

- `tests/cluster/test_frequency_bias.py::test_block_has_the_ploidy_and_the_no_call_of_its_local_genotype`
- `tests/cluster/test_joint_call_agreement.py::test_sparse_export_beside_the_dense_one`
- `tests/cluster/test_stored_declarations.py::test_stored_bases_without_reads_and_split_chromosomes`
