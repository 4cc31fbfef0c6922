# W192: `backup create` moved an omitted batch to the end

Status: fixed.

- **Found by** a model that tested the operator's tools at 59e34c3b.
- **Symptom.** After a forced recovery and the nightly `create`, a restore to a new cluster gave every query and freeze another order of samples, with exit code 0.
- **Cause.** The snapshot appended the batches that the catalog lacked, so that a replacement was restored first.
- **Fix.** Each follows its former predecessor. A restore postpones only an omitted batch whose name or samples a later one has. In a snapshot of an earlier release, the commit's time and sequence give the position.
- **Cost.** If a later batch conflicts with an omitted one only in REF or in a definition, the restore stops at the later one, and names the conflict. Restore the others first with `--batch`, or prune the omitted one.

**Regression tests.**

- `tests/cluster/test_restore_after_recovery.py::test_omitted_batch_keeps_its_position_unless_it_is_replaced`
