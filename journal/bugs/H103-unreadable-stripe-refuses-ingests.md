# H103: one unreadable stripe refuses every ingest

Status: open.

- **Found by** a model that reviewed the operations.
- **Symptom.** Once empty disks replace more disks than a stripe tolerates, every ingest is refused until that stripe's batch is
  withdrawn. That also removes the batch's readable cells, from every freeze too.
- **Cause.** The fix of [L27](L27-late-mounts-hide-batch.md) cannot distinguish replaced disks from disks that are not yet mounted.
- **Right behavior.** Only the scans that need the stripe fail.
- **Options.** Removing `check_replaced_disks()` alone would reopen L27.
- **Test.** `test_unreadable_stripe_does_not_prevent_the_ingest_of_another_batch`, which is expected to fail.
