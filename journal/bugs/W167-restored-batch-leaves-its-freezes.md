# W167: a restored batch left its freezes for good

Status: fixed.

- **Found by** a model that tested backup and restore.
- **Symptom.** After a forced recovery had omitted a batch, `backup restore --batch` returned it. Its freezes answered without it.
- **Cause.** The restore gave it a new `commit_sequence`, which alone decided its membership.
- **Fix.** The commit finds the omitted batch by its batch ID, or its lost commit by the backup's sequence, and records the former place and
  the freezes of that time. A whole restore also adds a batch to an existing freeze that the backup lists with it, which repairs earlier
  restores.
- **Rejected.** Rewriting the freezes in the commit: each may have 256 KiB, and a merge would take the change for another freeze.
- **Cost.** Two new fields in the batch record.

**Regression tests.**

- `tests/cluster/test_repeated_recovery.py::test_restored_batch_rejoins_its_freezes`
