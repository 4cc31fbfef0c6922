# L85: After a recovery, `--damaged-only` refused a current backup as too old

Status: fixed.

- **Found by** a model that tested backup and restore at 59e34c3b.
- **Symptom.** "an erasure has rewritten it since the backup", although the backup had the latest version of the lost tile.
- **Cause.** The recovery had found only the record from before the erasure, in the trailer of a tile that the erasure had not rewritten. The command wrote only the recorded digest.
- **Fix.** As for [L84](L84-erased-site-chunk-is-unrestorable.md), the batch is restriped with the backup's version. That is refused while the cluster lacks a withdrawal that this version reflects. The command also repeats a write for 15 s while the nodes wait for the recovered catalog's access list.
- **Cost.** As for L84.

**Regression tests.**

- `tests/cluster/test_restore_after_recovery.py::test_backup_repairs_a_stripe_whose_record_precedes_an_erasure`
