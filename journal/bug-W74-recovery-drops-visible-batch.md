# W74: a recovery drops a batch that scans have returned

Status: open.

- **Found by** `test_step_finishes_during_partial_faults[recover_lost_catalog]` with `FIDELIS_FAULT_SEED=2`.
- **Symptom.** Scans returned a batch whose ingest was not yet acknowledged. After a power cut, the loss of all etcd data and
  `admin recover-catalog`, later scans lacked it. Nothing acknowledged was lost, and repeating the ingest succeeded.
- **Cause.** A batch is visible from its etcd transaction on, but a recovery reads only the event records, which are written afterwards.
  In that run a machine's writes hung, and no record was usable over 0.5 s after the transaction.
- **Test.** `record/recovery_drops_visible_batch.py` pauses the coordinator between the two steps. It showed the bug in 3 of 3 runs, and its control passed.
- **No fix has been tried.** A coordinator could write the records of its snapshot's last event before it plans a query from it.
  That would make a scan depend on 4 writable machines.
