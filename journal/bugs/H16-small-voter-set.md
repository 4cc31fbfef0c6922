# H16: after a recovery with 2 of 7 machines down, a restart left 3 voters for good

**Found by** a model that tested the catalog.

**Symptom.** With all machines up, 3 members ran, `wait` timed out, and 2 further losses stopped all scans.

**Cause.** A restart of 5 voters starts 3, but a supervisor asked etcd for its leader only once 4 members ran, and
demanded 4 logs. Without a known leader nobody joined.

**Fix.** Both thresholds follow the voter count. A learner also no longer takes the place of a voter in a start that needs
every vote, as with 4 or 6 voters.

**Tests.** The regression test below; `ColdStart.QuorumFollowsTheVoterCount`.

**Cost.** None.

**Regression tests.**

- `tests/fault/test_cold_starts.py::test_small_voter_set_grows`
