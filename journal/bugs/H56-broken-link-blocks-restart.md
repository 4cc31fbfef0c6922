# H56: after a power cut, a broken link between two voters kept the catalog down

**Found by** a model that checked a record of requests under faults.

**Symptom.** With one or two broken links among the 4 members that start first, no leader was elected, and the other 3 waited for good.

**Cause.** Such a leader needs a link to each of the other 3, but the fix of H11 made a member yield only if it had a link to none.

**Fix.** A member without a leader reports the members that it cannot reach. The two ends of a broken link cannot see each other, so
a waiting member, which sees both, selects the one that yields: that with the most failed links, and then with the shortest log.
This replaces the former rule.

**Rejected.** If both ends yield, two links exclude 4 members. If the shorter log always yields, one faulty machine with the longest log excludes all others in turn.

**Tests.** The regression test below, also with `--one-link`; `ColdStart.MemberWithMostFailedLinksAndThenTheShortestLogYields`.

**Cost.** Two fields in a supervisor's report. Each member that must yield delays the restart by 15 s or more.

**Regression tests.**

- `tests/fault/test_cold_starts.py::test_start_beside_broken_links`
