# H151: An omitted batch with a REF conflict stopped the restore of all later batches

Status: fixed.

- **Found by** a model that reviewed the fix of [W192](W192-omitted-batch-moves-to-the-end.md), which caused it. No release has it.
- **Symptom.** Each restore returned the omitted batch, and then stopped at the later one that had another REF.
- **Cause.** The omitted batch had regained its position, and was postponed only for a conflict of names.
- **Fix.** The restore also compares the definitions and the REF alleles, from the backup's files.
- **Cost.** It reads the site chunks of each omitted batch and of each later one that the cluster had, before it starts.

**Regression tests.**

- `tests/cluster/test_restore_after_recovery.py::test_omitted_batch_keeps_its_position_unless_it_is_replaced`
