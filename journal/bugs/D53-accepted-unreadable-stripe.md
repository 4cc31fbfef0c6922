# D53: an unreadable batch stopped every later recovery, against the manual

Status: fixed.

- **Found by** a model that tested the catalog's recovery.
- **Symptom.** `--allow-incomplete` restored a batch whose stripes had too few chunks. The next recovery stopped for it again.
- **Cause.** The manual's sentence, which 727122b did not have, was wrong: only a batch that was left out stops no later recovery.
- **Fix.** The sentence. The behavior stays, because the batch is still listed and its chunks may have returned or been repaired since.
  A recovery that accepted it silently would hide a second loss.
- **Test.** `test_unreadable_stripe_allows_later_recovery` checks the documented remedy. No code has changed, so it never failed.

**Regression tests.**

- `tests/fault/test_incomplete_recoveries.py::test_unreadable_stripe_allows_later_recovery`
