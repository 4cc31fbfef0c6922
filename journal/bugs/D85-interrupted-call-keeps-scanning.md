# D85: Ctrl-C does not cancel `estimate()` or the search for variants

Status: fixed.

- **Found by** a model that tested the clients.
- **Symptom.** `KeyboardInterrupt` was raised, but over 90% of the scan's bytes arrived afterwards.
- **Cause.** A call's stop token reached its coordinator calls and its final scan, but no scan that ran while the query was planned.
- **Fix.** Every scan, and the search of the site pages, also stops with the token of its thread's `CoordinatorCallScope`.
- **Rejected.** A token parameter in each planning function, which the next probe could omit again.
- **Cost.** None.

**Regression test.**

- `tests/python/test_call_threads.py::test_interrupt_ends_the_scans_of_a_call`
