# S15: A withdrawn sample's FORMAT/LEN survives as the record's span

Status: fixed.

- **Found by** the model that tested the part `access`.
- **How it showed.** With LEN 4321 withdrawn and LEN 20 remaining, `variant_length` was 4321: at first for good, and after
  the first fix until the erasure.
- **Cause.** The site chunk stores the span of the greatest LEN.
- **Fix.** The erasure shortens the stored spans (`FieldUsage`). Until then, a scan asks the nodes for the greatest remaining
  LEN of each record that LEN extends (`FieldRedactor`, with Usage tasks). It shortens the spans before it merges batches,
  and omits the records that no longer reach its regions. That gives the same result on a rewritten chunk. A stripe that an
  earlier version erased lacks `has_redacted_fields`, counts as unerased, and is erased again.
- **Options.** A node cannot mask spans as it masks INFO, because the other tiles are on other nodes. Shortening them before
  the search of a region would need the site columns of whole site groups in memory; the stored spans already find a superset.
  Pinning the digests of site chunks, the former approach, failed queries and could mix spans (D33).
- **Tests.** `test_block_span_omits_withdrawn_length`, `test_span_omits_withdrawn_length_before_erasure`,
  `test_withdrawn_span_is_hidden`, `test_earlier_erasure_loses_spans_and_keys`, and
  `test_answers_equal_those_of_a_batch_without_the_sample`, in which 18 queries differed without the fix.
- **Cost.** Each erasure reads LEN of the whole batch, and until then so does each scan, for its regions. For one of 2,000
  samples and 20,000 blocks, in 3 alternating runs on a loaded machine, `view` took 0.05 to 0.06 s before the fix and 0.28 to
  0.31 s after it; 1,000 bases took 0.03 and 0.05 s. After the erasure, both took 0.03 to 0.04 s.
- **Limits.** INFO/END stays as stored. The manifest's `max_end`, and the stored spans until the erasure, are [S44](S44-manifest-keeps-withdrawn-length.md).

**Regression tests.**

- `tests/cluster/test_withdrawn_lengths.py::test_span_omits_withdrawn_length_before_erasure`
- `tests/cluster/test_format_2_batches.py::test_earlier_erasure_loses_spans_and_keys`
- `tests/cluster/test_cpp_api_scans.py::test_withdrawn_span_is_hidden`
- `tests/python/test_dataset_privacy.py::test_block_span_omits_withdrawn_length`
