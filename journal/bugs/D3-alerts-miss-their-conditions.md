# D3: Two alerts miss their conditions

- **Found by** the model that tested the part `operations`.
- **How it shows.** `FidelisCatalogUnavailable` is silent with 4 or 7 voters dead, and `FidelisNodeReadOnly` after failed
  fsyncs.
- **Cause.** The metric needs no quorum, the rule has no series without coordinators, and a node is
  unwritable for 10 s where the rule waits 5 minutes.
- **Fix.** A voter confirms its catalog with a quorum before it exports or displays the status. `is_fresh` was not used,
  since it polls every node. The alert uses `absent()`, so it also fires without a series. `FidelisNodeReadOnly` also fires
  for an hour after `fidelis_disk_write_errors_total` grows, and a node exports that counter from its start.
- **Test.** The regression test below.

**Regression tests.**

- `tests/fault/test_failed_disks.py::test_alerts_fire_on_their_conditions`
