# W49: AN omits samples inside their LEN blocks

A model that tested the part `connectors` found it. A singleton among 11 covered samples had AN=4 and AF=0.25.

**Cause.** In VCF 4.5 such a sample has no value in its batch's later records. Rule 2 and the batch's own rows took that
for a no-call.

**Fix.** Rule 2 falls back to rule 3 for a sample without a call, where another record reaches the row by LEN.
`DerivationRule::kUncalledSamples` does the same in the batch's own split rows. Stored and merged rows keep the cells as
ingested, and have no AF if a block covers such a sample.

**Tests.** The regression test below; `test_samples_inside_length_blocks_count_in_their_own_batch` in
`tests/cluster/test_allele_frequency.py`; `tests/cluster/test_respelled_batches.py`.

**Cost.** Every row of a batch with LEN blocks needs a derivation, also in a query of that batch alone. `Derivation` has
a new wire field.

**Options and limits.** A no-call inside an END block stays missing: there the record contradicts the block.

**Recomputed AF.** A plain `view` of part of one batch still divided by the called samples, and so did the recount after a withdrawal.
In a batch that defines LEN, both now give `AF=.` where a sample has no call
(`test_recomputed_frequency_is_missing_where_a_sample_may_be_in_a_block`). That includes true no-calls: telling them apart needs the
earlier records, which an erasure of one site chunk does not read. `count` and `--split-alleles` give the AF.

**Review.** A model that tested the fix found that it had caused two bugs. `tests/cluster/test_length_blocks.py` has both.

- A masked `view` of one batch that defines LEN ended with SIGSEGV, because the scan lacked the structural INFO column. A
  scan that derives cells now asks for it, and for the rows without a carrier.
- With staggered blocks, each row read every sample in one record per sample: `count` of 2,000 samples and 4,000 rows took
  over 90 s. A derivation now names a range of one shared list of those records, and `LengthCoverage` reads each once per
  task or row block. That `count` takes 0.1 s (one run). On two random batches, 31 queries with 412,030 rows gave the same
  output before and after. Rule 3, for a batch that lacks the row, still reads every open record, as at 727122b.

**Regression tests.**

- `tests/cluster/test_length_block_counts.py::test_block_samples_count_in_an`
