# D98: a complete recovery of 0.1.0 counted as a lost record

Status: fixed.

- **Found by** a model that tested the fix of S66, which caused it.
- **Symptom.** After the upgrade, a cumulative list of withdrawals and a repeated `withdraw --batch` were refused, and `recover-catalog` replaced a current catalog.
- **Cause.** 0.1.0 ended a recovery with an event that has the bytes of a placeholder.
- **Fix.** A placeholder is always followed by the end of the recovery that inserted it. An empty event without one is no loss, nor is one that a later release
  has continued in epoch 0.
- **Second fix.** A recovery by this release made such an event count as a loss again, if 0.1.0 had written the next one. Before the first epoch, only 0.1.0 has stored
  empty events, so the last of them ended a recovery. If no record is missing, the recovery of epoch 1 lists it in `former_recovery_sequences`.
- **No fix is possible** where a second recovery by 0.1.0 to 0.3.0 has followed. Take the events "write, empty, write, end of a recovery". They arise from a
  complete recovery of 0.1.0, a write and another recovery; and from three writes of 0.1.0, the loss of the second, and one recovery. Those releases stored the same bytes in etcd and on
  the nodes for both, and 0.1.0's events have no digests. In the second history the refusal prevents S66, so it stays, and names its remedy.
- **An interrupted recovery** of this release resumes in epoch 1, so the second fix applies. Only if the catalog is lost again before that recovery has stored its last record does one of epoch 2 see "write, empty, write".
  The same records remain if epoch 1 had inserted a placeholder and stored only that, also in 0.2.0 and 0.3.0, and the claim of epoch 2 overwrites the fence that says whether epoch 1 wrote anything.
  So the event may be a lost withdrawal. The refusal is then the promised answer, loses nothing, and names its remedy. `LostEvents.LaterRecoveryMakesNoLossOfACompleteOne` has both cases.
- **Cost.** A new field in the event that ends a recovery.

**Regression tests.** `LostEvents.*` in `tests/unit/catalog/lost_events_test.cc`.
