# L50: after an erasure, a recovery restored a killed writer's calls

Status: fixed.

- **Found by** a model that reviewed what remains of [L42](L42-stale-chunk-drops-intact-batch.md).
- **Symptom.** 727122b had issued one stripe index twice, and 3 machines held the killed writer's chunks. After the upgrade and an erasure, they returned
  for a recovery that lacked 3 others. It exited with 0, and a sample read 0/0 instead of 1/1.
- **Cause.** An erased slot has no ingested digest, so the erased version counted as a version of the stale stripe, which had more readable slots.
- **Fix.** For a batch of parts without writer IDs, version 0 replaces a readable erased version only if a node holds one primary in both.
  An interrupted erasure leaves such a pair, so it is still discarded; [L52](L52-recovery-takes-erasure-without-parity.md) covers the loss of the pair. A finished one derives from the recorded stripe, and is readable after 3 losses.
- **Options.** Always taking the newest readable version was rejected by reading: it would restore an interrupted erasure without its parity.
- **Test.** `test_erased_stripe_is_preferred_to_stale_chunks`, and `ErasedVersionOfPartsReplacesAnUnlinkedIngestedVersion`.
- **Cost.** None measured. The stale content could still win in a recovery that lacked more than 3 machines ([L58](L58-stale-stripe-replaces-unreadable-one.md)).

**Regression tests.**

- `tests/fault/test_stale_chunk_recoveries.py::test_erased_stripe_is_preferred_to_stale_chunks`
