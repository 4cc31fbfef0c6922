# H39: A series of withdrawals fails queries that it does not affect

Status: open.

**Found by** the model that tested the part stress.

**How it showed.** With a withdrawal every 100 ms, the queries of a user 150 ms from the coordinators failed after 34 s.

**Cause.** Each withdrawal ended all grants, so a renewed one was outdated when it reached a node. A plan of the same batch
was also repeated for as long as its manifest digest changed before the names were fetched.

**Fix.** A node still refuses an earlier grant, which makes the scan [check its snapshot](bug-W1-query-returns-part-of-a-batch.md).
The repeated read has `is_grant_renewed`, and is refused only if it covers a batch or a sample that was withdrawn since.
The access list gives nodes each batch's latest withdrawn samples for that. Sample names are served for an outdated digest,
and a repeated plan includes the descriptions.

A revision per batch would be simpler. But a scan of other samples of the same batch would still starve, and a scan would
not notice a withdrawal from a batch that it no longer reads.

**Tests.** `tests/cluster/test_withdrawal_series.py` withdraws from the queried tile.
`GrantTest.RenewedGrantOutlivesWithdrawalsOfCellsThatAreNotRead` checks what a node still refuses.

**Cost.** Up to about 3 KiB of the access list per batch with withdrawals, and a byte per slot of its grants. A scan that
needs a [recount](bug-W7-cpp-api-returns-withdrawn-counts.md), which each withdrawal from its batch affects, opens only once two
plans in a row agree.

**A find in the fix.** The model that reviewed it let erasures run during the series. Reads failed with `CorruptionError` or
`UnavailableError`, because a stripe was rewritten again before the client had followed it. A read now refreshes its record in
every round and restarts its timeout at each new version. That alone left a read failing after 33 s. So nodes also report the
replaced version for a renewed grant, and maintenance rewrites a stripe at most every 5 s unless `wait` runs. The series test now
has no erasure delay.

**What remains,** found by the model that tested headers, and not tried. `wait` lifts that interval. With no erasure delay, 6
withdrawals a second and 2 of 10 machines down, a read 50 ms from the coordinators took the whole 45 s series, against 1.1 s without
`wait`. None failed. The script is `tests/regression/history/wait_stalls_read_during_withdrawals.py`.
It is a reduced version of the tester's load, and has not yet reached its limit of 10 s: in one run, a read took 2.7 s, and 0.5 s in the control.
