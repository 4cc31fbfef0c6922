# H44: a query that is suspended during a coordinator request fails

- **Found by** a model that tested the part `connectors`.
- **Symptom.** After 32 s of SIGSTOP, 12 of 12 queries failed with "no coordinator completed the request within 30 s".
- **Cause.** The request's timeout included the client's own pause.
- **Fix.** `CoordinatorCall` checks its timeout at least every second. After a gap of over 4 s, that of a read restarts.
- **Test.** `test_suspended_query_resumes`: 0 of 12 fail.
- **Not changed.** A write still times out, rather than take effect long after it was sent. A chunk read that is already failing when the pause begins gets one more round after it.
- **Options.** A `RunningClock` would add a thread to every client.

**Regression tests.**

- `tests/fault/test_clock_faults.py::test_suspended_query_resumes`
