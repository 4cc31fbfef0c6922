# W146: the first row of an allele that a batch lists twice has a defined AF

Status: open.

- **Found by** a model that compared answers with bcftools and plink2.
- **Symptom.** `bcftools norm --atomize` writes `A>G` twice. The first row has AF 0.2 for 0.7, and `calls --max-af 0.25` lists
  some of the carriers.
- **Cause.** The first row has a source in every batch, so nothing examined it.
- **Fix.** `split_alleles()` links the rows of one allele. A row has no AF if another has a copy. The bounds judge both rows by
  the allele, whose AC in a batch lies between that of its largest record and their sum. A PGEN gives a warning.
- **Cost.** A bound inside that range fails, also where the two records are identical.
- **Remainder.** Only split rows are linked: the first stored or merged row still has an AF and passes a bound by its own calls.
  Joining the calls needs the cells of both records in `count`, `calls` and `score`, which sum records separately on the nodes. It
  is not built, so the allele keeps two rows.

Tests:

- `tests/cluster/test_frequency_bias.py::test_allele_that_a_batch_lists_twice_is_judged_by_both_rows`
- `tests/cluster/test_frequency_bias.py::test_stored_row_of_an_allele_that_a_batch_lists_twice_has_no_partial_frequency`
