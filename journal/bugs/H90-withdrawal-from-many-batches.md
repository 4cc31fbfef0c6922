# H90: one slow disk fails a withdrawal from many batches

Status: fixed.

- **Found by** a model, from a lead of the model that tested the part `ledger`.
- **Symptom.** With a delay of 500 ms on one machine's disk, a withdrawal from 60 batches timed out after 30 s.
- **Cause.** Each batch is an event, and the records of events are stored in order, but the timeout was that of one event.
- **Fix.** The timeout grows by 5 s for each further batch of the dry run, up to 1 hour. The script's withdrawal took 60 s.
  The repeat of an interrupted withdrawal still failed after 30 s, because its dry run lists no batch that has its event. So the dry run
  also reports the number of pending events, and each counts as a batch.
- **Test.** `test_withdrawal_of_many_batches_beside_slow_disk`, also with `--interrupt`.
- **Cost.** If the catalog stops after the dry run, such a withdrawal fails later.
- **Options.** Concurrent writes would end the rule that a gap among the records is a loss. Continuing after 4 of 7 copies would
  leave new records with fewer. Neither was built.

**Regression tests.**

- `tests/fault/test_slow_disk_maintenance.py::test_withdrawal_of_many_batches_beside_slow_disk`
