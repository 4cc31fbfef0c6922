# T2: The checkers skip failed reads, mismatched shards and forced layouts

**Found by** the model that compiled the project's known issues.

**How it showed, and cause.** `tests/promises` recorded no output of a failed read, and compared no rows of shards with
different digests. `tests/fault/history` let every scan with a forced layout fail.

**Fix.** A failed read's rows must be the first ones of one state's answer; only a failed PGEN is not read. Each run of
shards with one digest must be consecutive rows of one state, and the runs must leave no gap. `--layout sample` must
succeed. `--layout position` may fail only before the final `wait`, and only for a position-major chunk.

**Tests.** Two alterations of a failed view in `tests/fault/test_stalled_reads.py`, and the layout cases of
`test_checker.py`. The promise check of [T1](T1-checkers-exempt-reads-during-withdrawal.md) had 7 reads with mismatched or failed shards.

**Audit.** A model that wrote neither checker found two gaps in `tests/promises`, now closed. A failed read could lack any row of its
last position, which is now allowed only where the order is undefined. Rows that a revoked user got before a failure were ignored.

**Cost.** None for the product.
