# D98: a complete recovery of 0.1.0 counted as a lost record

Status: fixed.

- **Found by** a model that tested the fix of S66, which caused it.
- **Symptom.** After the upgrade, a cumulative list of withdrawals and a repeated `withdraw --batch` were refused, and `recover-catalog` replaced a current catalog.
- **Cause.** 0.1.0 ended a recovery with an event that has the bytes of a placeholder.
- **Fix.** A placeholder is always followed by the end of the recovery that inserted it. An empty event without one is no loss, nor is one that a later release
  has continued in epoch 0.
- **Limit.** If 0.1.0 wrote the next event, and another recovery followed, the history equals that of a real loss. The refusal then stays, and names its remedy.
- **Cost.** None.

**Regression tests.** `LostEvents.*` in `tests/unit/catalog/lost_events_test.cc`.
