# T7: seven tests failed now and then

Status: open.

**Found by** earlier runs of the suite ([ci.md](../ci.md)). The causes of three tests are removed. That of the count test is known and remains,
and three failures were not reproduced.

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
after a fallback was less strict, and was withdrawn. `test_counts_equal_bcftools_while_nodes_stall` shows the failure, and is expected to fail.

## The totals

An election resets the totals, as documented. The three tests now count the logged elections, and run once more on a new cluster if one precedes
their reading. Their comparisons are still exact, and any other failure, or an election in the second run, is final.

The totals also missed a publishing write that timed out and took effect later. That is [D36](D36-totals-miss-timed-out-write.md), which is fixed.
Two earlier fixes failed, and were removed:

| Attempt | Result |
|---|---|
| After the timeout, read the stripe's record linearizably, for up to 5 s, and count the transfers if it equals the written one | 0 of 2 chunks counted, in 3 runs |
| Repeat the write, and compare the record after a conflict | 0 or 1 of 2 counted, in 3 runs |

**Regression tests.**

- `tests/cluster/test_stalled_counts.py::test_counts_equal_bcftools_while_nodes_stall`
