# H30: Coordinators that are short of CPU fail scans

Status: open.

- **Found by** [the overload benchmark](overload.md#on-the-idle-machine-1).
- **How it shows.** With 8,640 sessions and all coordinators on one core, 3 scans failed with "no quorum".
- **Cause,** from reading the code. Unconfirmed: votes wait behind other work on the event loop.
- **Fix.** None has been tried.
- **Test.** The script of H30 in `tests/regression`, which is expected to fail. Those sessions need 26,000 threads, so the
  script starves the coordinators with busy loops instead. It fails scans too, but may not share the cause, so a fix must
  also pass the benchmark.
