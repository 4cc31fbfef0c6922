# H40: nodes that are severely short of CPU fail scans

Status: fixed.

- **Found by** a model that tested the part `stress`.
- **Symptom.** With 0.6% of a core per node, 69 of 80 queries failed on 727122b, and 76 of 80 after the fixes for hung disks (one run each).
- **Cause.** Such a node misses three fixed limits: a client's 4 s of inactivity, the epoch lease's 2 s probe, and the 2 s in which it must fetch its access list.
- **A failed attempt.** A scan kept its connection to a silent node whose host acknowledged its packets, and counted the silence as "busy" for 2 minutes.
  In one run, at a load average of 250 to 400, 16 queries failed, and the other 64 had not finished after 170 s. That replaced failures with no progress, so it was not kept.
- **Fix.** A node that has answered late [is awaited for longer](../slow-servers.md), by scans and by the epoch lease. The timeout of a scan's coordinator call and of the
  access list's fetch grows while the call is only slow. A node that serves users fetches the list when half of its lease has passed.
- **Tests.** `test_overloaded_servers_fail_no_scan`: no query failed, and 4 of 80 finished within its 170 s. With `--timeout=800`, all 80 were correct after about 560 s
  (one run each). `test_scan_finishes_although_every_quorum_is_late[node-0-1.1]` requires that the scan finishes, and fails without the fix.
- **Cost.** In [the decision](../slow-servers.md#costs).
- **A second cause.** One run still failed 1 of 80 queries, and `--busy-loops=400 --timeout=300` failed 16. The nodes were too slow to renew their
  access leases, and answered `kUnavailable` because no coordinator was slow. A node now measures for how long it has not run, and answers `kBusy`.
  The same run then failed none, and finished none within 300 s on 0.25% of a core per node (one run each). The script now ends its busy loops and
  requires all 80 answers. `test_starved_node_without_an_access_lease_is_busy` tests the code of the answer.

**Regression tests.**

- `tests/fault/test_slow_server_scans.py::test_overloaded_servers_fail_no_scan`
