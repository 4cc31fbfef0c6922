# H10: one slow host name lookup blocks the connections to healthy machines

- **Found by** a model that tested the part `review`.
- **Symptom.** While lookups of a dead machine's name timed out, `view` wrote no row in 70 s. Nor did it when each lookup took 5 s.
- **Cause.** Asio runs an event loop's lookups in turn. A result after the 4 s inactivity timeout was discarded, and each retry queued another lookup.
- **Fix.** `HostResolver` runs one lookup per name, on its own thread, and keeps its result. A connection that has waited 150 ms for a new lookup uses
  the previous addresses. After a failed attempt, a connection begins with the name's next address.
- **Tests.** `test_slow_name_lookup_blocks_no_scan`; `HostResolverTest`. The rotation of addresses has no test.
- **Cost.** One short-lived thread per name that is being resolved.
- **Options.** A cache for the whole process would leave a forked child waiting for its parent's lookup, so each `RpcClient` has one.
  `HttpsClient`, by which coordinators call etcd, still resolves on its caller's thread.

**Regression tests.**

- `tests/fault/test_slow_server_scans.py::test_slow_name_lookup_blocks_no_scan`
