# L42: one stale chunk made a recovery drop an intact batch

Status: fixed.

- **Found by** a model that reviewed the fix of [W82](bug-W82-recoveries-reissue-stripe-index.md), which caused it.
- **Symptom.** A part's writer was killed at its first chunk. A recovery without that chunk's machine issued the stripe index again, and the batch
  was committed. With that machine back, the next recovery reported the batch as lost, although all of its chunks were intact.
- **Cause.** The recovery saw two contents under one index, and nothing said which was the batch's.
- **Fix.** Each stripe of a part has its writer's ID, which repairs and erasures keep. A recovery takes only the chunks of the finished parts'
  writers. For a committed batch it reads those from the manifest, because after a merge the parts' events can be another history's.
- **Options,** rejected without being built:

  | Option | Why not |
  |---|---|
  | Take the content with more chunks | A small stripe is readable from one chunk, and the stale one can be complete |
  | A gap that grows with each recovery | Two histories still issue one index, and about 10 recoveries use up the 1,048,576 indexes |
  | Stripe digests in the events | An erasure changes them |

- **Tests.** `record/stale_chunk_makes_batch_unrecoverable.py`, `WriterIdSelectsTheContentOfAReissuedIndex`, and
  `followups/merge_drops_finished_part.py --same-ingest`, which no longer accepts the loss of the kept history's part.
- **Limit.** Chunks and manifests of formats 1 and 2 have no writer IDs. Two contents under one of their indexes stay a reported loss, and the chunks
  are kept. A recovery without the stale chunk's machine restores such a batch.
- **Cost.** 9 bytes in each stripe record of a part, and 8 bytes per part in the manifest.
