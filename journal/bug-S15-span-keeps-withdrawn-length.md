# S15: A withdrawn sample's FORMAT/LEN survives as the record's span

Status: open.

- **Found by** the model that tested the part `access`.
- **How it shows.** With LEN 4321 withdrawn and LEN 20 remaining, `variant_length` is 4321 after the erasure.
- **Cause,** from reading the code. The site chunk stores the span of the greatest LEN, and the erasure rewrites only INFO.
- **Fix.** The erasure reads the remaining samples' LEN and shortens the stored spans (`FieldUsage`). A scan or a dataset
  of a batch with LEN that began before the withdrawal therefore fails.
- **Tests.** `access/block_span_reveals_withdrawn_length.py`, `test_erasure_shortens_spans_to_the_remaining_lengths`.
- **Cost.** Each erasure reads LEN of the whole batch.
- **What remains.** The span is the former one until the erasure (`known/span_keeps_withdrawn_length_until_erasure.py`). A
  query that starts in between returns the site chunks of its start or fails (D33); if the erasure had already rewritten
  some of them, it gets both kinds of spans.
  Hiding it at once needs all samples' LEN before a region is searched, which
  was not built. A batch that an earlier version erased keeps its spans until its next withdrawal. INFO/END and the
  manifest's `max_end` stay as stored.
