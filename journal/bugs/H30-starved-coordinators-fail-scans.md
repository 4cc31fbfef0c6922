# H30: Coordinators that are short of CPU fail scans

Status: fixed.

- **Found by** [the overload benchmark](../overload.md#on-the-idle-machine-1).
- **How it shows.** With 8,640 sessions and all coordinators on one core, 3 scans failed with "no quorum".
- **Cause.** A read failed once a majority of the voters had sent nothing for 250 ms, and that error did not restart the scan's 30 s.
- **Fix.** Voters that have answered late [are awaited for longer](../slow-servers.md), and then count as busy. A queued read also shares any refresh of the access list that began after its arrival.
- **Tests.** `test_overloaded_servers_fail_no_scan[servers=coordinator]` starves the coordinators with busy loops: 72 of 80 queries failed before, and all 80 were correct
  after (one run each). `test_scan_finishes_although_every_quorum_is_late[coordinator-0.3]` lets one voter run at a time, and fails with "no quorum" without the fix.
  The 720 sessions of `test_overloaded_coordinators_fail_no_scan` could not show that.
- **The benchmark,** with its original arguments on 4bd8e9a, failed no scan in 3 runs of 202,000 to 213,000 scans each. The slowest host's p99 was 40 to 45 s.

**Regression tests.**

- `tests/fault/test_slow_server_scans.py::test_overloaded_servers_fail_no_scan`
