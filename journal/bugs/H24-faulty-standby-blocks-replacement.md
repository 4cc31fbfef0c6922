# H24: one standby with a full disk prevents every voter replacement

- **Found by** a model that tested the part `catalog`.
- **Symptom.** That standby became the learner, was removed after 10 minutes, and was added again.
- **Cause.** The first standby was always taken, and a learner whose etcd did not run had as long as one that fetches a snapshot.
- **Fix.** A learner whose etcd does not run and answer after 20 s is removed. Every supervisor counts such removals, and the standby with the fewest is next.
- **Test.** `test_replacement_skips_faulty_standby`: the voter was replaced after 24 s.
- **Cost.** 20 s per faulty standby. A coordinator's restart resets its counts.
- **Options.** Counts on the leader alone would be lost, because each learner's start moves the leadership.

**Regression tests.**

- `tests/fault/test_voter_replacement.py::test_replacement_skips_faulty_standby`
