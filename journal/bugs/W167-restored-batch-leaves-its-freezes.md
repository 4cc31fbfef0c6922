# W167: a restored batch left its freezes for good

Status: open.

- **Found by** a model that tested backup and restore.
- **Symptom.** After a forced recovery had omitted a batch, `backup restore --batch` returned it. Its freezes answered without it.
- **Cause.** The restore gave it a new `commit_sequence`, which alone decided its membership.
- **Fix.** The commit finds the omitted batch by its batch ID, or its lost commit by the backup's sequence, and records the former place and
  the freezes of that time. A whole restore also adds a batch to an existing freeze that the backup lists with it, which repairs earlier
  restores.
- **Rejected.** Rewriting the freezes in the commit: each may have 256 KiB, and a merge would take the change for another freeze.
- **Cost.** Two new fields in the batch record.
- **Remainder.** A cluster that is deployed again on empty disks keeps its ID. If it has no batch in common with a backup of the earlier
  deployment, and a forced recovery has lost the record with the sequence of that backup's batch, `restore --batch` takes the batch for the
  lost one. It then joins the freezes that followed that record. The same ID and sequence are all that a cluster which has lost its only batch
  shares with its own backup, so refusing the match would restore the first symptom. A fix needs the digest of each commit's event in the
  backup, which the event after the lost one has as `previous_digest`.
- **Test.** `test_batch_of_an_earlier_deployment_joins_no_freeze`, which is expected to fail.

**Regression tests.**

- `tests/cluster/test_repeated_recovery.py::test_restored_batch_rejoins_its_freezes`
