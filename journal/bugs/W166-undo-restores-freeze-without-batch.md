# W166: The undo of `withdraw --batch` restored a freeze without that batch

Status: fixed.

- **Found by** a model that tested backup and restore at 59e34c3b.
- **Symptom.** A freeze was created, and one of its batches withdrawn, between two backups. After the documented undo, the freeze answered without that batch.
- **Cause.** The export listed only the committed members of a freeze.
- **Fix.** It also lists each member whose withdrawal has a later event than the freeze. An existing backup gains them at its next run.
- **Cost.** The export of a catalog with a freeze parses the catalog's events.

**Regression tests.**

- `tests/cluster/test_restore_withdrawals.py::test_undo_restores_the_freezes_that_had_the_batch`
