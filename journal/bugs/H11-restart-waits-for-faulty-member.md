# H11: after a restart, one faulty machine keeps the catalog down

- **Found by** a model that tested the part `catalog`.
- **Symptom.** With one machine unable to open connections, or its etcd paused, 3 healthy voters never started etcd.
- **Cause.** Exactly 4 members start without a quorum, and only one whose etcd kept exiting yielded to the next.
- **Fix.** `StartMonitor` makes a member yield if only incoming probes work, if its etcd does not answer on its peer port, or if it reaches no other
  running member. A supervisor that is blocked, as on a hung disk, stops answering after 20 s.
  A member that has yielded no longer counts as consistent with the start, so it copies the data again: its log may be longer than the leader's.
- **Tests.** The regression test below, with both faults: a scan succeeded after 14 s and 17 s. `test_restart_skips_three_voters_that_answer_but_cannot_vote`.
- **Cost.** A member that yields counts as one of the 3 tolerated faults. One that needs 15 s longer than another to start etcd yields too, if a spare exists.
- **Options.** Starting a fifth member after a timeout was not built: 5 running members can elect a leader without the longest log.
  So the faulty machine's own supervisor decides, and stops its etcd first.

**Regression tests.**

- `tests/fault/test_cold_starts.py::test_start_beside_faulty_member`
