# H17: three late voters deleted their intact logs together

**Found by** a model that tested the catalog.

**Symptom.** After a power cut, 3 voters booted late. A second power cut during their copy, and the loss of one machine,
left 3 logs, and the catalog stayed down.

**Cause.** A member that missed a start without a quorum must not join with its log, since a term may have been reused. It
deleted that log before it had another.

**Fix.** It renames the data to `former/`, and deletes that once the new log has an entry of a leader. Until then a stopped
member reports the former log, and only a start without a quorum uses it. That start is the one that would have happened
if the member had stayed off.

**Options.** Letting one member copy at a time still leaves 6 logs, and needs coordination.

**Test.** The regression test below, whose trigger depends on timing.

**Cost.** Such a member briefly needs the space for two copies of the catalog. If etcd keeps exiting, it deletes both.

**Regression tests.**

- `tests/fault/test_cold_starts.py::test_returning_voters_keep_their_logs`
