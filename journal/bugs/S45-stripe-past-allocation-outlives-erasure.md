# S45: a killed part writer's stripe outlived the erasure

Status: fixed.

- **Found by** a model, as a lead from reading the code; another showed it on real processes.
- **Symptom.** etcd was restored from a copy that preceded two killed writers of a part. After the commit and a withdrawal, `status`
  reported the erasure as complete, and one writer's chunks kept the cells on live machines.
- **Cause.** The commit listed as abandoned only the indexes that its catalog had issued. A higher one was neither deleted nor unlisted.
- **Fix.** Every stripe past the end of a committed batch's manifest is abandoned too, and is deleted on the same evidence.
- **Rejected.** Ending the record's last range at the greatest index would not cover the batches that are committed already.
- **Test.** `test_erasure_covers_stripe_past_allocation`.
- **Cost.** One binary search per batch for each changed inventory, and for every node after a commit.

**Regression tests.**

- `tests/fault/test_erasure_completeness.py::test_erasure_covers_stripe_past_allocation`
