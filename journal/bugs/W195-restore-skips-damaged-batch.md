# W195: A restore exited with 0 although the cluster could not read a batch of the backup

Status: fixed.

- **Found by** a model that followed a lead from a test of the operator's tools.
- **Symptom.** After a loss of chunks, `backup restore` printed "0 batches" and exited with 0, and the queries still failed.
- **Cause.** A batch counted as restored if the catalog had its record.
- **Fix.** A restore that skips a batch asks for the lost chunks, as `create` does, names the batch and `--damaged-only`, and exits with 1.
- **Cost.** One request to the maintenance leader, which asks every node for its inventory.

**Regression tests.**

- `tests/cluster/test_damage.py::test_restore_names_a_stored_batch_with_lost_chunks`
