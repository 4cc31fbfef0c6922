# L37: A recovery withdrew a deliberately reused name

- **Found by** a model that reviewed the fixes of L30 and W65.
- **Symptom.** X was withdrawn, its batch left out by `--allow-incomplete`, and X ingested with `--allow-reused-names`. The next recovery withdrew X.
- **Cause.** The omitted batch's name tombstone was in the catalog but in no event, so the next recovery took the withdrawal for one that the ingest had missed. A repeated ingest also inherited every withdrawal.
- **Fix.** The tombstone gets an event. A repeated ingest inherits only the withdrawals that the tombstone lacked at its commit. A batch and its tombstone count as one withdrawal, and the tombstone does not invalidate parts that were planned after its batch.
- **Options.** Deriving the known withdrawals from `absent_sequences` needs no event, but is wrong if the manifest was missing too, since no tombstone is made then.
- **Test.** `test_reused_sample_name_is_not_withdrawn`, also with `--other-content`.
- **Cost.** One event for each omitted batch with withdrawals.

**Regression tests.**

- `tests/fault/test_incomplete_recoveries.py::test_reused_sample_name_is_not_withdrawn`
