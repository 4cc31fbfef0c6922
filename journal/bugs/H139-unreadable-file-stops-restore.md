# H139: One bad sector stopped every restore at its batch

Status: fixed.

- **Found by** a model that tested backup and restore at 59e34c3b.
- **Symptom.** Reads of one chunk file returned EIO. No repeat reached the later batches, the freezes or the annotation.
- **Cause.** Only a missing or damaged file left a batch out.
- **Fix.** A file that fails three reads in a row counts as damaged. One failed read does not, since a batch that is left out loses its position.
- **Cost.** None.

**Regression tests.**

- `tests/cluster/test_backup_target_faults.py::test_failed_read_changes_no_order`
