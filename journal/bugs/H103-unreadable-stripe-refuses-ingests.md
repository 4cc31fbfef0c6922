# H103: one unreadable stripe refuses every ingest

- **Found by** a model that reviewed the operations.
- **Symptom.** Once empty disks replace more disks than a stripe tolerates, every ingest is refused until that stripe's batch is
  withdrawn. That also removes the batch's readable cells, from every freeze too.
- **Cause.** The fix of [L27](L27-late-mounts-hide-batch.md) cannot distinguish replaced disks from disks that are not yet mounted.
  An ingest also failed at the REF comparison with a lost site chunk.
- **Fix.** `admin accept-damage` stores the catalog's revision and the lost site groups. Disks that were registered by then are no suspects, and an ingest skips
  those site groups, with a warning, while they are lost. `backup restore --damaged-only` ends both refusals too.
- **Options.**
  - Removing `check_replaced_disks()` reopens L27: `test_empty_directories_refuse_ingest_after_withdrawal` and this bug's test leave the same state on the nodes, and
    differ only in what the operator does next. So the operator has to say which it is.
  - Refusing only if most machines have new disks. On 7 machines every loss has that many.
  - Keeping new stripes off the suspect disks. Repair and rebalancing would move them there.
  - Skipping lost site chunks without a confirmation. With 4 machines down for a minute, a wrong REF could be stored, and no query checks it again.
- **Test.** `test_ingest_after_the_replacement_of_all_disks_needs_a_confirmation`. It first expected the ingest to succeed without any command.
