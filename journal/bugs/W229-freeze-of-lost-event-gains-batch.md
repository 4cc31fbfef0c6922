# W229: a freeze that had lost the record of its own event gained a batch

Status: fixed.

- **Found by** a model that reviewed the fifth fix of [W167](W167-restored-batch-leaves-its-freezes.md), which caused it. No release has it.
- **Symptom.** An earlier version created a freeze while a batch was left out. After the upgrade, a forced recovery returned that batch and lacked the freeze's first record. The freeze then had the batch.
- **Cause.** The upgrade's event kept the freeze, but a recovery excluded the absent batches only at the write in the freeze's own event.
- **Fix.** It does so at the sequence of every freeze that it keeps.
- **Cost.** None.

**Regression test.** `HistoryMergeTest.FreezeWithoutItsOwnEventExcludesAnAbsentBatch`
