# W168: An error of the cluster during a restore changed the order of the batches

Status: fixed.

- **Found by** a model that tested backup and restore at 59e34c3b.
- **Symptom.** A catalog recovery during a restore made it skip an intact batch. After the repeat, every query and freeze had the samples in another order.
- **Cause.** Every `kNotFound` and `kCorruption` counted as a damaged file, also a coordinator's, and every error of an omitted batch as a conflict.
- **Fix.** `BatchImport` notes the failures of its own reads. Only those leave a batch out, and only while the snapshot is still readable, so an unmounted target ends the restore too. An omitted batch is also left out for a conflict with another batch.
- **Cost.** None.

**Regression tests.**

- `tests/cluster/test_restore_after_recovery.py::test_recovery_during_a_restore_keeps_the_order`
