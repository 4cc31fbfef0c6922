# W63: A withdrawal inflates the AF of a batch with LEN blocks

**Found by** a model that tested the interfaces. After the withdrawal of a non-carrier, AF was 0.5 instead of 0.005, and the erasure stored it.

**Cause.** A subset `view` and the recount divided by the record's own calls, and a sample inside its block has none.

**Fix.** Both give `AF=.` where a sample of such a batch has no call, as the journal of W49 describes. For a batch of an earlier
version with a withdrawn sample, a query recounts the stored AF, since that version may have erased it.

**Tests.** `test_recomputed_frequency_includes_length_blocks`, `test_earlier_erasure_frequency_is_not_inflated` on a store of 727122b, and
`test_recomputed_frequency_is_missing_where_a_sample_may_be_in_a_block`.

**Cost.** `view -G` of such an earlier batch makes the nodes read GT.

**Regression tests.**

- `tests/cluster/test_withdrawn_allele_counts.py::test_recomputed_frequency_includes_length_blocks`
- `tests/cluster/test_format_2_batches.py::test_earlier_erasure_frequency_is_not_inflated`
