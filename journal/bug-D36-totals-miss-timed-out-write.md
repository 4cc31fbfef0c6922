# D36: The maintenance totals miss a write that has timed out

Status: open.

- **Found by** the model that examined [T7](bug-T7-intermittent-tests.md), whose file has the cause and two fixes that failed.
- **How it shows.** After etcd had stalled for 5.3 s, `status` counted 0 of 2 transposed chunks. No chunk is affected.
- **Test.** `record/totals_miss_timed_out_write.py`, which is expected to fail and depends on timing.
