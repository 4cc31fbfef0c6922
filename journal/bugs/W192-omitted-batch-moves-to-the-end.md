# W192: `backup create` moved an omitted batch to the end

Status: fixed.

- **Found by** a model that tested the operator's tools at 59e34c3b.
- **Symptom.** After a forced recovery and the nightly `create`, a restore to a new cluster gave every query and freeze another order of samples, with exit code 0.
- **Cause.** The snapshot appended the batches that the catalog lacked, so that a replacement was restored first.
- **Fix.** Each follows its former predecessor, also a withdrawn one, which the first fix had missed. A restore postpones only an omitted batch that conflicts with a later one. In a snapshot of an earlier release, the commit's time and sequence give the position.
- **Cost.** A restore compares each omitted batch with the later ones ([H151](H151-omitted-batch-blocks-live-batches.md)).

**Regression tests.**

- `tests/cluster/test_restore_after_recovery.py::test_omitted_batch_keeps_its_position_unless_it_is_replaced`
