# D36: The maintenance totals miss a write that has timed out

Status: fixed.

- **Found by** the model that examined [T7](T7-intermittent-tests.md), whose file has the cause and two fixes that failed.
- **How it shows.** After etcd had stalled for 5.3 s, `status` counted 0 of 2 transposed chunks. No chunk is affected.
- **Fix.** The leader keeps the report of a job whose write has failed, and counts it when that record appears in its snapshot.
  It drops the report when the stripe's record changes to anything else.
- **Test.** `test_totals_include_timed_out_write`. An election resets the totals, so the script then starts again on a new cluster.

**Regression tests.**

- `tests/fault/test_maintenance_partitions.py::test_totals_include_timed_out_write`
