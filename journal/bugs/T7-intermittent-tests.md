# T7: seven tests failed now and then

Status: open. Tests that bound a duration in real time still fail under a longer stall than their slack, and a client that lists none of the silent coordinators still fails after 30 s.

**Found by** earlier runs of the suite ([ci.md](../ci.md)). The causes of four tests are removed. Three failures
were not reproduced; a recurrence will come with [its servers' logs](T15-inferred-causes.md).

The attempts ran at a load average of 70 to 500 on 32 cores. A pytest plugin stopped the test's servers with SIGSTOP.

| Test | Attempt | Result |
|---|---|---|
| `test_counts_equal_bcftools` | All nodes stalled for 1.2 to 2 s; then for 4.5 to 6 s | 0 of 60 cases failed; then 2 of 16, with right counts and a nonzero `fallback_tile_count` |
| | One core, and random machines stalled for 0.3 to 0.8 s | 0 of 4 failed |
| Three tests of `test_maintenance.py` | All etcd members stalled for 5.2 to 7 s | 0 of 9 failed |
| | The leader stalled until an election, before the first reading of the totals | 2 of 3 failed without the fix below, and none with it |
| Their totals, by a script | 5 or 6 members stalled for 5.3 s from `maintenance_before_publish` on | 2 of 2 runs counted 0 of 2 transposed chunks |
| `test_expired_attempt_frees_its_samples_and_cannot_commit` | One server, or all of one kind, stalled for 1 to 7 s | 0 of 5 failed |
| | One core, and random machines stalled for 0.3 to 3 s | 0 of 5 failed |
| `test_end_date_closes_connections_and_stops_renewal` | The same two | 0 of 9 and 0 of 5 failed |
| `test_growth_drains_and_a_rolling_restart_fail_no_scan` | The load alone | 0 of 2 failed |

## The count

A count rightly decodes a tile itself when its nodes do not answer for seconds, and the test then fails. A version that repeated the count
after a fallback was less strict, and was withdrawn. The test now runs its one count with [`FIDELIS_DISABLE_FAILOVER`](T11-fault-tests-repeat-failed-steps.md), and keeps its assertions.
The former regression test paused 3 machines for good and required a count without a fallback, which no system can give. They now stall for 6 s.
A second test keeps them paused, and requires right counts of a default client, with a fallback.

## The totals

An election resets the totals, as documented. The three tests ran once more after one. Their coordinators now have the same variable, and so
replace no stalled leader. The tests run once, and their comparisons are still exact.

The totals also missed a publishing write that timed out and took effect later. That is [D36](D36-totals-miss-timed-out-write.md), which is fixed.
Two earlier fixes failed, and were removed:

| Attempt | Result |
|---|---|
| After the timeout, read the stripe's record linearizably, for up to 5 s, and count the transfers if it equals the written one | 0 of 2 chunks counted, in 3 runs |
| Repeat the write, and compare the record after a conflict | 0 or 1 of 2 counted, in 3 runs |

## Starved coordinators

All 7 coordinators and etcd members were stopped and continued independently, beside two clients that repeated `view`. No scan failed.

| Each ran for | And then stood for | Scans | Seconds per scan |
|---|---|---|---|
| 50 ms | 1.5 to 4.5 s | 15 | 7 to 18 |
| 30 ms | 3.5 to 10.5 s | 4 | 45 to 150; two ended with the starvation |

The scans need no etcd leader, and wait for a slow coordinator. Writes do need one. `test_overloaded_servers_fail_no_scan` starves the coordinators in CI.

`test_overloaded_servers_fail_no_scan[servers=coordinator]` failed 2 of its 80 queries once, at a load average of about 1,000: "no coordinator completed the request
within 30 s: no response for 4.0 s". A coordinator earns its allowance only by answering, so one that has sent a new client nothing looks paused.

**Fix.** A scan's request now restarts its timeout while the voters that reply lack a quorum, and have one together with those whose hosts accept a connection and send nothing.
A refused or ignored connection does not count. That lasts for at most 5 minutes, with a warning after 30 s. The short calls of a running scan wait likewise, so the end of their scan now cancels them.

**Review.** A model found that a standby's refusal counted as a voter's, and that a silent voter among `standby_coordinators` did not count. Both are fixed.

**Cost.** With 4 coordinators paused, a query fails after about 5.5 minutes instead of 30 s. The load of 1,000 was not repeated.

## What remains

A client whose lists name only coordinators that answer cannot see the silent ones, and fails after 30 s with "the catalog has no quorum". Left to try: a coordinator
answers `kBusy`, for a bounded time, while its quorum lacks only peers that accept connections.

`test_repeated_part_extends_expiry` has 8 s of slack, `test_cancelled_arrow_reader_releases_gil` 5 s, and H69's test 10 s. They, and others like them, need a
clock that stops with the processes. Of the fault suite, only the history-checked scenarios, the cold starts and the tests of T11 have been run on a real disk beside
parallel builds, at load averages of 120 to 590 on 32 cores. None failed.

**Regression tests.**

- `tests/cluster/test_stalled_counts.py::test_counts_equal_bcftools_while_nodes_stall`
- `tests/cluster/test_overload.py::test_scan_outlasts_a_silent_quorum`
- `tests/cluster/test_overload.py::test_scan_awaits_silent_voters_that_it_does_not_list`
- `tests/docs/test_suite_strictness.py::test_no_test_bounds_a_duration_by_seconds`
