# T13: No power cut reached the failpoints of backup, restore and restripe

Status: fixed.

- **Found by** a model that reviewed the fault tests.
- **Symptom.** A missing `fsync` before a deletion would have passed every test, since these commands were only killed.
- **Cause.** The workload of `test_power_fails_at_each_failpoint` never runs them.
- **Fix.** All machines lose their unsynced writes at each failpoint of a restore and a restripe, and after the command. For `create`, the trace of its system calls gives the writes and names that no `fsync` has followed, which the test removes. The tests take the failpoints from the source. They found no missing `fsync`.
- **Cost.** Test time only.

**Regression tests.**

- `tests/fault/test_restore_power_cuts.py::test_power_fails_at_each_step_of_a_restore`
- `tests/fault/test_restore_power_cuts.py::test_power_fails_at_each_step_of_a_restripe`
- `tests/cluster/test_backup_target_faults.py::test_power_fails_during_create`
