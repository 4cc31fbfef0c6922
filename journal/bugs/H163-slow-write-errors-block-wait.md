# H163: slow write errors blocked `wait`

Status: fixed.

- **Found by** a model that tested the core.
- **Symptom.** Each write to one disk failed after 7 s. `wait`, `check-stop` and `list-damage` failed after 60 s, although no work was due.
- **Cause.** After a failed write, each inventory request wrote a probe file. It took longer than a refresh waits, and less than the timeout that makes a node count as down.
- **Fix.** The request waits for the probe for 500 ms at most, and the probe continues in the background. One runs at a time.
- **Runs.** The tester's script now passes. Without both fixes the test fails at H128's step, so it was not seen to fail for this cause alone.

**Regression test.**

- `tests/fault/test_degraded_disks.py::test_commands_succeed_beside_a_machine_whose_writes_fail_slowly`
