# H160: a starved node counts as running, and fails scans

Status: fixed.

- **Found by** CI: `test_overloaded_servers_fail_no_scan[default]` failed 2 of 80 scans with "no coordinator has confirmed this server's access list". It is a remainder of H40.
- **Cause.** A node without an access lease answers `kBusy` only if it has not run for 10 s and for a quarter of the time. Its clock misses stalls of under 500 ms. With a temporary
  log line, a node with 0.6% of a core showed 12.4 s in 60.4 s, and answered `kUnavailable`. That run passed, so that this also caused the failure is inferred from the equal message.
- **Fix.** The limits are 3 s and a twentieth of the time.
- **A wrong guess.** A late heartbeat might reset the measurement without renewing the lease. The log showed no such case.
- **Cost.** A node that was paused and is also cut off from the coordinators answers `kBusy` for 20 times its pause, instead of 4 times. It serves nothing meanwhile.
- **Runs.** Without the fix, scans failed in 1 of 8 runs of that test, and with it in 0 of 10, which is too few to tell. Two runs showed [a stall](H161-decoders-wait-for-each-other.md). The changed test pauses its node for 5 s instead of 12, which is stricter; no tester has compared it.

Tests:

- `tests/cluster/test_overload.py::test_starved_node_without_an_access_lease_is_busy`
