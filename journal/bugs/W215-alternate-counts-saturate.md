# W215: alternate counts saturate at 127

Status: fixed.

- **Found by** a model that tested the fixes of earlier bugs.
- **Symptom.** With `returns_alternate_counts`, a pool with 200 ALT copies gave 127.
- **Cause.** The count was clamped to an `int8`.
- **Fix.** The scan fails at such a call, and names it.
- **Cost.** None.

Tests:

- `tests/cluster/test_cpp_api_scans.py::test_alternate_counts_refuse_over_127_copies`
