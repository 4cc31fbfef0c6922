# W43: A failed Arrow reader returns an empty table

**Found by** the model that tested the part disks.

**How it showed.** After `read_all()` had raised `CorruptionError`, a second call returned 0 rows.

**Cause.** The readers, and `scan()`, were generators, which are exhausted after an exception.

**Fix.** `BlockIterator` wraps all three, and repeats the error. After any other exception, such as Ctrl-C, it raises
`FidelisError`.

**Test.** `test_withdrawal_ends_the_running_queries_that_it_affects` reads each of them twice.

**Cost.** One Python call per block.

**A find in the fix.** The model that reviewed it saw the warning of `scan()` only once per process, because it named the wrapper's
line. It names the caller's again (`tests/python/test_scan_warning.py`).

**Regression tests.**

- `tests/python/test_process_events.py::test_failed_arrow_reader_raises`
