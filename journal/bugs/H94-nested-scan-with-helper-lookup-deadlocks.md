# H94: A nested scan's callback deadlocks on a lookup in another thread

Status: fixed.

- **Found by** the model that tested the part `budgets`.
- **Symptom.** H67 again, at depth 2.
- **Cause.** A worker that ran a nested callback counted as blocked twice, so `is_stalled` was never true.
- **Fix.** Only a thread's outermost `BlockingScope` counts.
- **Test.** `test_nested_scan_with_helper_lookup_returns`.

**Regression tests.**

- `tests/cluster/test_cpp_api_scans.py::test_nested_scan_with_helper_lookup_returns`
