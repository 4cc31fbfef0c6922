# D13: `--stats` has no JSON after a failure

**Found by** the model that tested the part review.

**How it showed.** The file was empty with the catalog down, and after a closed pipe.

**Cause.** Early returns skipped the write, and SIGPIPE ended the process before it.

**Fix.** `run_with_stats_file` wraps `view`, `count` and `calls`. It writes the error where a query wrote no statistics, and raises
SIGPIPE only afterwards. Writing a placeholder first would not work for a pipe.

**Test.** The regression test below. **Cost.** None.

**Regression tests.**

- `tests/cluster/test_command_contracts.py::test_failed_query_writes_stats`
