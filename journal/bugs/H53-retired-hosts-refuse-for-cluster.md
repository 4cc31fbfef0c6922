# H53: the TLS errors of retired hosts fail every command

- **Found by** a model that tested the operator's procedures.
- **Symptom.** When retired hosts booted again with expired certificates or a former root, each command failed at once with "TLS refused".
- **Cause.** 4 equal permanent errors ended a request, although a failed handshake does not show that its peer belongs to the cluster.
- **Fix.** Failed handshakes count only after all addresses have been tried, and not if a coordinator has sent a retryable error or still has the call.
- **Tests.** `test_tls_errors_of_retired_hosts_end_no_request`, also with `--expired`, and `RetryTest.FailedHandshakesAreFinalOnlyAfterAllServersWereTried`.
- **Cost.** A user whose own certificate is invalid learns that from all coordinators instead of 4, at 25 to 50 ms each.

**Regression tests.**

- `tests/fault/test_retired_hosts.py::test_tls_errors_of_retired_hosts_end_no_request`
