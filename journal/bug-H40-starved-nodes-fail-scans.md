# H40: nodes that are severely short of CPU fail scans

Status: open.

- **Found by** a model that tested the part `stress`.
- **Symptom.** With 0.6% of a core per node, 69 of 80 queries failed on 727122b, and 76 of 80 after the fixes for hung disks (one run each).
- **Cause.** Such a node misses three fixed limits: a client's 4 s of inactivity, the epoch lease's 2 s probe, and the 2 s in which it must fetch its access list.
- **A failed attempt.** A scan kept its connection to a silent node whose host acknowledged its packets, and counted the silence as "busy" for 2 minutes.
  In one run, at a load average of 250 to 400, 16 queries failed, and the other 64 had not finished after 170 s. That replaced failures with no progress, so it was not kept.
- **Fix.** A node that has answered late [is awaited for longer](slow-servers.md), by scans and by the epoch lease. The timeout of a scan's coordinator call and of the
  access list's fetch grows while the call is only slow. A node that serves users fetches the list when half of its lease has passed.
- **Tests.** `stress/overloaded_nodes_fail_scans.py`: no query failed, and 4 of 80 finished within its 170 s. With `--timeout=800`, all 80 were correct after about 560 s
  (one run each). `test_scan_finishes_although_every_quorum_is_late[node-0-1.1]` requires that the scan finishes, and fails without the fix.
- **Cost.** In [the decision](slow-servers.md#costs).
- **What remains.** In one run of the regression suite, at a load average of several hundred, 1 of the 80 queries failed after 167 s
  with "no readable source". The cause has not been traced, so the script is marked as intermittent.
