# M18: A wide Python scan exceeds a low memory limit

Status: open.

- **Found by** the model that measured the limits which M14's fix names.
- **Symptom.** With 32 threads, `scan` of 120,000 samples grew by 422 MiB at a limit of 192 MiB. With 500,000 samples it grew by 1,272 MiB
  at 567 MiB, and by 1,341 at 1 GiB. These include the client's caches. Each figure is one run.
- **Cause.** glibc keeps freed memory in a heap per thread, and a client's pool does not follow one query's limit. The first case takes
  242 MiB with `MALLOC_ARENA_MAX=1`, 232 with 6 threads, and 208 with 2. The second still takes 849 with 4 threads; the rest was not traced.
- **Options.** A smaller pool for such a scan would exceed the size of a shared pool, and `malloc_trim` would lock the
  host program's heaps. Taking the rows' temporary vectors from the buffer pool remains to be tried.
- **Test.** `known/wide_python_scan_exceeds_limit.py`, which is expected to fail.
- **What remains.** dfb6900 has a fix. It was reverted, because it had had no review and no run of the whole suite.
