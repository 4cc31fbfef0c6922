# T7: seven tests failed now and then

Status: open.

**Found by** earlier runs of the suite ([ci.md](ci.md)). One cause is removed, one is confirmed and remains, and three failures were not reproduced.

The attempts ran at a load average of 80 to 170 on 32 cores. A pytest plugin stopped the test's servers with SIGSTOP at random moments.

| Test | Attempt | Result |
|---|---|---|
| `test_counts_equal_bcftools` | All nodes stalled for 1.2 to 2 s; then for 4.5 to 6 s | 0 of 60 cases failed; then 2 of 16, with right counts and a nonzero `fallback_tile_count` |
| Three tests of `test_maintenance.py` | All etcd members stalled for 5.2 to 7 s | 0 of 9 failed |
| Their totals, by a script | 5 or 6 members stalled for 5.3 s from `maintenance_before_publish` on | 2 of 2 runs counted 0 of 2 transposed chunks |
| `test_expired_attempt_frees_its_samples_and_cannot_commit` | One server, or all of one kind, stalled for 1 to 7 s | 0 of 5 failed |
| `test_end_date_closes_connections_and_stops_renewal` | The same | 0 of 9 failed |
| `test_growth_drains_and_a_rolling_restart_fail_no_scan` | The load alone | One run, which passed |

## The count

A count rightly decodes a tile itself when its nodes do not answer, so the test was wrong. It now repeats the count once if there was a fallback
and the command took over two inactivity timeouts. Both answers are compared, and the repeat must have no fallback.

## The totals

A publishing write that times out may take effect later, and its transfers are then missing from the leader's totals. The tests are unchanged.
Two fixes failed, and were removed:

| Attempt | Result |
|---|---|
| After the timeout, read the stripe's record linearizably, for up to 5 s, and count the transfers if it equals the written one | 0 of 2 chunks counted, in 3 runs |
| Repeat the write, and compare the record after a conflict | 0 or 1 of 2 counted, in 3 runs |

Why the comparison did not match is not known. An election also resets the totals, as documented.
