# M27: A library's `calls` exceeds a low memory limit with many threads

Status: fixed.

- **Found by** a model that tested the clients.
- **Symptom.** For 55,000 samples and a limit of 64M, Python's `calls` grew by 135 MiB with 32 threads, and by 51 MiB with 2.
- **Cause.** Only its site scan had a smaller pool. The calls were joined and converted on all of the client's threads, and glibc keeps a heap for each.
- **Fix.** `CallScan` takes a pool of its own, by the rule and from the thread budget of a scan.
- **Test.** `test_calls_of_a_client_with_many_threads` in `tests/python/test_memory_limit.py`, seen to fail without the fix (181 MiB at 72M).
- **Cost.** It converts on at most one thread per 64M of its limit, but at least 2.

`scan_counts(carriers=True)` was reported with it, and holds its limit. It grew by 99 MiB at 64M, but by 43 MiB if pandas was loaded
before: pyarrow imports pandas on first use.
