# H52: retired coordinators exhaust a client's timeout

- **Found by** a model that tested the operator's procedures.
- **Symptom.** After 36 hosts were replaced by 7 and switched off, `view` failed after 30 s.
- **Cause.** Configurations keep the retired addresses, and first. A request waited 1 s for each, and every round began with them.
- **Fix.** Once a host has accepted no connection for that 1 s, the request connects to the remaining addresses 10 ms apart, and calls
  only those that accept. An overloaded coordinator's host still accepts, so this adds no hedges there, and a write is still sent to one coordinator at a time.
- **Tests.** `test_retired_coordinators_fit_client_timeout`, and `RetryTest.ReadsAndWritesPassManyUnreachableHosts`.
- **Cost.** A new client whose first coordinators are switched off still waits 1 s, and 10 ms for each further one. Removing them from its configuration avoids that.

**Regression tests.**

- `tests/fault/test_retired_hosts.py::test_retired_coordinators_fit_client_timeout`
