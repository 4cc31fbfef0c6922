# L40: a second incomplete recovery dropped a finished part

Status: fixed.

- **Found by** a model that followed a lead without a script. [W82](W82-recoveries-reissue-stripe-index.md) and
  [L41](L41-merge-drops-finished-part.md) came from the same search; which of them the lead had seen is unknown.
- **Symptom.** A recovery had accepted the loss of a batch, which was then ingested again in parts. One of its chunks returned. The next
  recovery with `--allow-incomplete` restored the unreadable batch and left the parts out, and every `view` failed.
- **Cause.** A batch stayed out only if a stripe had no chunk at all. A batch that returns takes its name back from the parts.
- **Fix.** A batch that the previous recovery left out returns only once each of its stripes is readable.
- **Test.** `test_second_recovery_keeps_finished_part`.
- **Cost.** The readable stripes of such a batch stay unlisted. Its chunks are kept.

**Regression tests.**

- `tests/fault/test_incomplete_recoveries.py::test_second_recovery_keeps_finished_part`
