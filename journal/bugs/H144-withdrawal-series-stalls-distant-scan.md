# H144: withdrawal series stalls distant scan

Status: open.

- **Found by** a model that tested the part `known`.
- **Symptom.** A series of withdrawals stalls a distant client's scan (the rest of H39; timing).
- **Fix.** None has been tried yet.

## The report

Its causes come from reading the code.

- **Script, entry:** `withdrawal_series_stalls_distant_scan.py`; H39
- **Trigger and result:** With 500 ms per packet to the coordinator, a query of unaffected samples takes 4 s alone, and outlasts a series of withdrawals of 50 or 80 s
- **Runs:** 3 of 4; the fourth took 84 s
- **Cause; right behavior:** Each erasure replaces the chunk before the client has followed the last. Serve the next version in the refusal

**Test,** which runs `tests/reproducers/known/withdrawal_series_stalls_distant_scan.py` and is expected to fail:

- `tests/reproducers/test_open_bugs.py::test_promise_holds`
