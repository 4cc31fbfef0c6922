# D107: a catalog recovery forgot `admin pause-maintenance`

- **Found by** a model that compared the documents with each other.
- **Symptom.** Maintenance ran again after `admin recover-catalog`. The reference said so, but the guarantees promise every acknowledged change.
- **Cause.** The flag was a key of etcd alone, since a pause must take effect without writable disks.
- **Fix.** Every watermark has the flag of its revision, and a recovery restores that of the latest one and reports it. The commands set the flag as before, and then have the leader
  store a watermark on a write quorum (`RecordPauseRequest`). That is a second request, because the retry of a write gets its stored outcome without running again.
  If it fails, the flag stays in effect, and the command exits with 1. `wait` logs that maintenance is paused.
- **Failed attempt.** The pause as an event was acknowledged without a record beside full disks, and its retry would have failed there.
- **Cost.** A field of `WatermarkRecord`, and 7 `fsync` calls for each command. A script that pauses, recovers and waits must now resume first, as the existing tests that did so now do.
  A copy of etcd from before a pause or its end needs a recovery at once, and not only from the next periodic watermark on.

**Regression tests.**

- `tests/cluster/test_recovered_settings.py::test_recovery_keeps_a_pause`
- `tests/fault/test_record_quorum.py::test_pause_without_a_write_quorum_applies_but_is_not_acknowledged`
