# H101: An etcd leader took the leadership back after it had resigned

Status: fixed.

- **Found by** a model that reviewed the fix of [H99](H99-etcd-leader-with-slow-fsync.md).
- **Symptom.** A leader with a slow disk resigned, and led again 1 s later if it was the first member of etcd's list. In some runs one of
  101 concurrent commands then failed with a timeout.
- **Cause.** The first healthy voter takes the leadership after 3 s in which no report shows a leader. Only followers reset that timer,
  so it had expired when a leader became a follower, and the successor's report had not yet arrived.
- **Fix.** A former leader resets the timer in its first round as a follower.
- **Options.** A reset in each of the leader's rounds was not built: behind a slow disk, one round can use up the 3 s.
- **Test.** `test_previous_leader_does_not_retake_leadership` transfers the leadership itself, so it needs no load.
- **Cost.** If the successor's supervisor is paused, a former leader waits 3 s to replace it, as every other voter does.

**Regression tests.**

- `tests/fault/test_etcd_leader_faults.py::test_previous_leader_does_not_retake_leadership`
