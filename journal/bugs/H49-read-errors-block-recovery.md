# H49: intermittent read errors on one node blocked a recovery

**Found by** a model that reviewed the fix of L24.

**Symptom.** With 61 events and EIO on every 50th read of one node, `recover-catalog` timed out, even with `--allow-incomplete`.

**Cause.** `read_event` required every holder's copy, and each retry read all records again.

**Fix.** A copy with the content suffices, and so does any copy of an event that has none. Otherwise the remaining holders are asked
again, in at most 3 rounds, and `--allow-incomplete` continues without them. A node that has failed a read is asked only where no
other copy suffices, so a hung one does not cost a timeout for each record.

**Tests.** The regression test below; `RecordReplicasTest.AsksAnUnreadableNodeOnceIfOtherCopiesAreComplete` and
`SkipsACopyThatMayHaveTheContentOnlyIfAllowed`.

**Cost.** The unread copies count as missing, so the recovery writes them again.

**Regression tests.**

- `tests/fault/test_recovery_availability.py::test_recovery_beside_intermittent_read_errors`
