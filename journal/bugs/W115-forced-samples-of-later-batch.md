# W115: `--force-samples` drops a name that a later batch has

Status: fixed.

- **Found by** two models, which checked histories and reviewed the design.
- **Symptom.** If a listed sample's batch was committed while the query started, `-s ^NAME` returned the excluded person, and `-s NAME` or `--groups` had the batch's
  rows without its sample. A withdrawal in that interval failed the query.
- **Cause.** `remove_unknown_samples` used an earlier state than the plan.
- **Fix.** It uses the `QuerySnapshot` of [W113](W113-query-mixes-snapshots.md), so a dropped name is in none of the plan's batches. If the plan finds a name
  withdrawn, the query starts again.
- **Cost.** That of W113. A repeated start repeats the warning.

**Regression tests.**

- `tests/cluster/test_query_snapshot.py::test_forced_samples_are_looked_up_in_the_snapshot`
- `tests/cluster/test_query_snapshot.py::test_forced_sample_that_is_withdrawn_meanwhile_is_skipped`
