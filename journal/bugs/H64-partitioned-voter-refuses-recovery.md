# H64: one partly partitioned voter refused a recovery

**Found by** a model that checked a record of requests under faults.

**Symptom.** All 11 machines ran, and the client's first voter had no link to 4. `recover-catalog` failed at once, and advised `--allow-incomplete`.

**Cause.** A loss was judged from one coordinator's view, and its error is final.

**Fix.** Before it reports any loss, a coordinator asks the others how many nodes list their records to them. If one reaches more, the
error is retryable, and the client goes on. With `--allow-incomplete` it declines the restore if 4 reach more, since the
client may have no link to 3.

**Rejected.** Letting the client wait for 4 equal refusals: a real loss would take 4 whole runs, and standbys never give that refusal.

**Tests.** The regression test below and L31. The rule for `--allow-incomplete` has no test of its own.

**Cost.** The method `CountReachableNodesRequest`. A refusal takes up to 15 s longer.

**Regression tests.**

- `tests/fault/test_recovery_availability.py::test_recovery_beside_partitioned_voter`
