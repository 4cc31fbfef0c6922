# H39: A series of withdrawals fails queries that it does not affect

**Found by** the model that tested the part stress.

**How it showed.** With a withdrawal every 100 ms, the queries of a user 150 ms from the coordinators failed after 34 s.

**Cause.** Each withdrawal ended all grants, so a renewed one was outdated when it reached a node. A plan of the same batch
was also repeated for as long as its manifest digest changed before the names were fetched.

**Fix.** A node still refuses an earlier grant, which makes the scan [check its snapshot](W1-query-returns-part-of-a-batch.md).
The repeated read has `is_grant_renewed`, and is refused only if it covers a batch or a sample that was withdrawn since.
The access list gives nodes each batch's latest withdrawn samples for that. Sample names are served for an outdated digest,
and a repeated plan includes the descriptions.

A revision per batch would be simpler. But a scan of other samples of the same batch would still starve, and a scan would
not notice a withdrawal from a batch that it no longer reads.

**Tests.** `tests/cluster/test_withdrawal_series.py` withdraws from the queried tile.
`GrantTest.RenewedGrantOutlivesWithdrawalsOfCellsThatAreNotRead` checks what a node still refuses.

**Cost.** Up to about 3 KiB of the access list per batch with withdrawals, and a byte per slot of its grants. A scan that
needs a [recount](W7-cpp-api-returns-withdrawn-counts.md), which each withdrawal from its batch affects, opens only once two
plans in a row agree.

**A find in the fix.** The model that reviewed it let erasures run during the series. Reads failed with `CorruptionError` or
`UnavailableError`, because a stripe was rewritten again before the client had followed it. A read now refreshes its record in
every round and restarts its timeout at each new version. That alone left a read failing after 33 s. So nodes also report the
replaced version for a renewed grant, and maintenance rewrites a stripe at most every 5 s. The series test now
has no erasure delay.

**A second find,** by the model that tested headers. `wait` lifted that interval. With no erasure delay, 6
withdrawals a second and 2 of 10 machines down, a read 50 ms from the coordinators took the whole 45 s series, against 1.1 s without
`wait`. Under `wait`, the interval now starts at 0.3 s and doubles with each rewrite of the stripe, up to the same 5 s. So one
`withdraw` and `wait` cost nothing more, and from the sixth on, a loop of them takes 5 s per turn.

`test_read_finishes_beside_wait_and_withdrawals` showed the bug only now and then, by a limit of 10 s. It now delays the client by
200 ms each way, and requires that the read ends before a series of 30 s, which was 60 s until a review. The read outlasted the series in 2 of 2 runs before the
fix, and took 11 s in 3 of 3 after it.

Following a rewrite still took 4 coordinator calls, which was [H144](H144-withdrawal-series-stalls-distant-scan.md).

**Regression tests.**

- `tests/cluster/test_withdrawal_load.py::test_unrelated_remote_scans_succeed`
- `tests/python/test_dataset_before_erasure.py::test_read_finishes_beside_wait_and_withdrawals`
