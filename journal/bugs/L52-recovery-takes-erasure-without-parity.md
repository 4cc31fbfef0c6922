# L52: a recovery took an interrupted erasure, which had no parity

Status: fixed.

- **Found by** a model that tested the fix of [L50](L50-erased-stripe-loses-to-stale-chunks.md), which caused it.
- **Symptom.** In a batch that 727122b had ingested in parts, an erasure stopped after its first chunk, and the file that it replaced was truncated.
  The recovery took the erased version. After the loss of that one machine, the batch was unreadable.
- **Cause.** Only a node with both versions of a primary showed that the ingested chunks were not a killed writer's, and one fault removed that pair.
- **Fix.** An erasure leaves each primary on its node, and its trailers name those nodes. Two ingested primaries on their named nodes also link the versions.
  One is not enough, because a repair can move a slot to the node of a stale chunk.
- **Options.** Trusting any completely written version 0 was rejected by reading: a complete stale stripe would win against the erased one after 3 losses.
- **Test.** `test_recovery_skips_erasure_without_parity`, and `RecordedLocationsLinkAnInterruptedErasure`.
- **Cost.** None outside a recovery. By reading, stale chunks still count as linked if two of them are on the very nodes of their slots in the erased version.

**Regression tests.**

- `tests/fault/test_interrupted_erasures.py::test_recovery_skips_erasure_without_parity`
