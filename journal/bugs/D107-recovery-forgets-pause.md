# D107: a catalog recovery forgot `admin pause-maintenance`

Status: open. A recovery of one history keeps the pause, but a merge of two can forget it.

- **Found by** a model that compared the documents with each other.
- **Symptom.** Maintenance ran again after `admin recover-catalog`. The reference said so, but the guarantees promise every acknowledged change.
- **Cause.** The flag was a key of etcd alone, since a pause must take effect without writable disks.
- **Fix.** Every watermark has the flag of its revision, and a recovery restores that of the latest one and reports it. The commands set the flag as before, and then have the leader
  store a watermark on a write quorum (`RecordPauseRequest`). That is a second request, because the retry of a write gets its stored outcome without running again.
  If it fails, the flag stays in effect, and the command exits with 1. `wait` logs that maintenance is paused.
- **Failed attempt.** The pause as an event was acknowledged without a record beside full disks, and its retry would have failed there.
- **Cost.** A field of `WatermarkRecord`, and 7 `fsync` calls for each command. A script that pauses, recovers and waits must now resume first, as the existing tests that did so now do.
  A copy of etcd from before a pause or its end needs a recovery at once, and not only from the next periodic watermark on.
- **Remainder,** found by a model that tested the fix. After [a fork](../../docs/reference/catalog-recovery.md#limits-of-a-recovery), which takes 4 members that are down or on old disks,
  the merge takes the flag of the highest watermark. So it forgets a pause, or the end of one, that only the shorter history has. After a merge, check `fidelis status` and repeat the command.
- **Options for the remainder,** rejected without being built:
  - Pausing if any watermark has the flag. Nothing tells another history's watermark from an outdated copy, so an ordinary recovery would forget the end of a pause.
  - The time of the last command in each watermark. It orders the histories by their clocks. But a fork with only a pause has no event and stops no catalog, so the comparison
    that admits every catalog would have to change too.

**Regression tests.**

- `tests/cluster/test_recovered_settings.py::test_recovery_keeps_a_pause`
- `tests/fault/test_record_quorum.py::test_pause_without_a_write_quorum_applies_but_is_not_acknowledged`

Expected to fail:

- `tests/cluster/test_recovered_settings.py::test_merge_keeps_the_pause_of_the_shorter_history`
