# D107: a catalog recovery forgets `admin pause-maintenance`

Status: open.

- **Found by** a model that compared the documents with each other.
- **Symptom.** Maintenance runs again after `admin recover-catalog`. The reference says so, but the guarantees promise every acknowledged change.
- **Cause.** The flag is a key of etcd alone, since a pause must not depend on writable disks.
- **Attempt.** [The patch](../experiments/recovered-pause.patch) makes the pause an event, and ignores a failure of its records. The test below passes with it. It is not applied:
  - All 5 existing tests that were run with it, which pause and then recover, failed; 4 by waiting for maintenance. An operator's script that follows the released manual would wait likewise.
  - By reading, a pause without writable disks is acknowledged without a record, so the promise still fails there. A retry of that request would fail, since a replay awaits the records.
  - Tests that need an outdated copy of etcd use the pause because it is no event. They were not run.
- **Left to try.** A flag beside the watermark, which is no event, and a recovery that reports the restored pause, with an upgrade step.

**Test,** expected to fail.

- `tests/cluster/test_recovered_settings.py::test_recovery_keeps_a_pause`
