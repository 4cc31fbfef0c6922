# L74: After an incomplete recovery, a restore erased a sample that only reused a withdrawn name

Status: fixed.

- **Found by** a model that tested backup and restore at 59e34c3b.
- **Symptom.** S was withdrawn from week-1, and week-2 reused the name. A recovery omitted both. `restore` then committed week-2 with S withdrawn, and `create` wrote that withdrawal into the backup.
- **Cause.** A backup identifies a withdrawal by the batch ID and the name's hash. A recovery keeps an omitted batch's withdrawn names in a record with another ID, so the old withdrawal looked like a new one.
- **Fix.** The export gives each such record the ID of its source batch (`find_source_batch_id()`). The IDs of name tombstones and of pages derive from their source by an invertible function, so this covers the records that earlier releases have stored.
- **Rejected.** A new field that the recovery writes would not have covered stored records.
- **Cost.** None.

**Regression tests.**

- `tests/cluster/test_restore_after_recovery.py::test_restore_of_omitted_batches_keeps_a_reused_name`
