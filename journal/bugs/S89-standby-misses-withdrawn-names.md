# S89: A restore omitted the withdrawn names of a batch that the cluster had withdrawn itself

Status: fixed.

- **Found by** a model that tested the fixes of backup and restore.
- **Symptom.** The source withdrew S and then its batch. A standby withdrew the batch, as its restore asked. The next restore exited with 0, but headers named
  S, and a plain ingest returned it.
- **Cause.** The restore skipped every batch that the catalog had, in any state.
- **Fix.** It adds the names that the cluster lacks of such a batch, as pages.
- **Cost.** None.

**Regression tests.**

- `tests/cluster/test_restore_reused_names.py::test_restore_adds_the_names_of_a_batch_that_the_cluster_has_withdrawn`
