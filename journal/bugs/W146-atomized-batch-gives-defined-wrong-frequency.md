# W146: the first row of an allele that a batch lists twice has a defined AF

Status: open. No AF is partial, but the calls are not joined.

- **Found by** a model that compared answers with bcftools and plink2.
- **Symptom.** `bcftools norm --atomize` writes `A>G` twice. The first row has AF 0.2 for 0.7, and `calls --max-af 0.25` lists
  some of the carriers. After the first fix that remained in stored and merged rows, and in any row whose other record calls further non-carriers.
- **Cause.** The first row has a source in every batch, so nothing examined it.
- **Fix.** `split_alleles()` links the split rows of one allele, and `RepeatedSourceIndex` the records of stored and merged rows, also at different POS.
  A row has no AF if another record has a copy, or may call a sample that it lacks. The bounds judge it by the allele, whose AC in a batch lies
  between that of its largest record and their sum, and its AN likewise. A PGEN gives a warning. Without a bound, the stored rows of a single batch
  stay its records, as in bcftools.
- **Cost.** A bound inside that range fails, also where the two records are identical. Stored rows with cells now always have a context if there are
  several batches or a bound; undeclared batches and a single batch had none.
- **Remainder.** The allele keeps two rows, neither with an AF, although the calls may decide it. Joining them only where the calls do not conflict would make the rows depend on
  the cells, but `view -G`, shards and datasets fix their rows from the sites alone.
- **Attempt.** [A patch](../experiments/joined-repeated-alleles.patch) always forms one row, and joins GT in `view`, with conflicts missing. It gives `0/1 1/1` for the disjoint calls of the
  last test. But the records that `--atomize` writes conflict in every carrier: `0/1 0/0 0/0 0/0` and `0/0 1/1 1/1 0/1` became four no-calls, so the case that first showed the bug lost
  all of its carriers. Taking the greater call would keep them, but would turn two disagreeing probes of an array into a carrier. The patch also lacks the join in AC and AN, in the nodes' counts,
  in `calls`, in `score` and for the other FORMAT fields, which still used the first record.
- **Untried.** An ingest could mark the duplicates that agree in all samples, so that sites alone fix the rows. Stored batches would need a measurement, and each withdrawal a new one.

Tests, of which the last is expected to fail:

- `tests/cluster/test_frequency_bias.py::test_allele_that_a_batch_lists_twice_is_judged_by_both_rows`
- `tests/cluster/test_allele_spellings.py::test_stored_row_of_an_allele_that_a_batch_lists_twice_has_no_partial_frequency`
- `tests/cluster/test_allele_spellings.py::test_bound_judges_the_stored_rows_of_one_batch_by_both_records`
- `tests/cluster/test_allele_spellings.py::test_second_record_without_carriers_matters_only_for_its_further_calls`
- `tests/cluster/test_allele_spellings.py::test_records_with_disjoint_calls_form_one_row`
