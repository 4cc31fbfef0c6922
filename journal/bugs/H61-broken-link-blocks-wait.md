# H61: one broken link between the maintenance leader and a voter blocked `wait`

- **Found by** a model that tested the part `record`. The first run of `test_step_finishes_during_partial_faults` showed it too.
- **Symptom.** With idle standbys and no work left, `wait` timed out with "the catalog has 6 of 7 voters".
- **Cause.** `wait` and `drain` judge the voters by the maintenance leader's probes. Only etcd's leader replaces voters, and by its probes all were healthy.
- **Fix.** During a `wait`, the maintenance leader's supervisor reports each member that it has not reached for 8 s. Its peers repeat that list once,
  because the member may be etcd's leader. A listed machine is replaced like a drained one, and is not chosen as a standby during that `wait`.
- **Tests.** The regression test below; `test_wait_ends_without_a_link_between_the_two_leaders`.
- **Cost.** A healthy voter may be replaced when the fault is the maintenance leader's. `SupervisorReport` has two new fields.
- **Not built.** Accepting the other voters' view. The maintenance leader reports that machine as down, so exit code 0 must mean that it can be switched off.

**Regression tests.**

- `tests/fault/test_maintenance_partitions.py::test_wait_returns_beside_broken_link`
