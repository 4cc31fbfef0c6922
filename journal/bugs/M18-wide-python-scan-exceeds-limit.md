# M18: A wide Python scan exceeds a low memory limit

Status: fixed.

- **Found by** the model that measured the limits which M14's fix names.
- **Symptom.** With 32 threads, `scan` of 120,000 samples grew by 422 MiB at a limit of 192 MiB. With 500,000 samples it grew by 1,272 MiB
  at 567 MiB, and by 1,341 at 1 GiB. These include the client's caches. Each figure is one run.
- **Cause.** glibc keeps freed memory in a heap per thread, and a client's pool does not follow one query's limit. The first case takes
  242 MiB with `MALLOC_ARENA_MAX=1`, 232 with 6 threads, and 208 with 2. The second still takes 849 with 4 threads; the rest was not traced.
- **Fix.** Such a scan decodes on a pool of its own, with one thread per 64M. The first case takes 209 to 219 MiB in 3 runs, and 225 with 3 of 9
  machines down. The case of 500,000 samples was not repeated.
- **Test.** `test_wide_scan_fits_limit`.
- **Tried.** A fixed `MALLOC_MMAP_THRESHOLD_` with 32 threads: 250 MiB. Like `malloc_trim`, it would affect the host program.
- **Cost.** Fewer threads for such a scan. Concurrent scans may run up to twice the client's thread count.

**Regression tests.**

- `tests/python/test_dataset_memory.py::test_wide_scan_fits_limit`
