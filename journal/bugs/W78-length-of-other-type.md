# W78: A FORMAT/LEN of Type String or Float gives no span

Status: fixed.

- **Found by** a model, as a lead from reading the code; another showed it on real processes.
- **How it showed.** Regions did not find the block, and AN was 2 instead of 6 inside it, with a defined AF.
- **Cause.** Ingest, derivation and erasure each read LEN only as integers.
- **Fix.** All three use `find_max_block_length`, which reads any Type, as for END. Ingest refuses a block's LEN
  that is no exact integer. For an earlier batch, a query that needs the span of a block without END is refused.
- **Tests.** `test_length_of_other_type_gives_span` and `test_text_length_has_span_or_is_refused`, seen to fail without the fix.

**Regression tests.**

- `tests/cluster/test_input_values.py::test_length_of_other_type_gives_span`
- `tests/cluster/test_format_2_batches.py::test_text_length_has_span_or_is_refused`
