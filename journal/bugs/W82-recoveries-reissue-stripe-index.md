# W82: two incomplete recoveries issued one stripe index twice

Status: fixed.

- **Found by** a model that read the recovery of parts.
- **Symptom.** A part was finished after one recovery, lost in a second one, and then ingested again with corrected calls. Its former chunks
  returned. After a third recovery and the commit, `view` returned the former calls, without any message.
- **Cause.** Stripe indexes continued 16,384 above the highest one on a node, so both recoveries continued at the same index. The third
  then had two sets of chunks with equal names, and took either.
- **Fix.** They also continue above the indexes in the parts' events. A stripe that no event names can still get an index twice, so a recovery
  also compares the digests in the chunks' trailers. Different ingested content under one index is a loss, which needs `--allow-incomplete`.
- **Options.** Stripe digests in each part's event would select the right chunks, but existing events and manifests have none.
- **Tests.** `test_stripe_index_is_unique_after_second_recovery`; for the comparison, `test_merge_keeps_finished_part[same-ingest]`.
- **Cost.** None outside a recovery.

**Regression tests.**

- `tests/fault/test_reissued_identifiers.py::test_stripe_index_is_unique_after_second_recovery`
