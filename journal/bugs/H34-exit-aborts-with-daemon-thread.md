# H34: The interpreter aborted at exit if a daemon thread was in a call

- **Found by** the model that tested the part `clients`.
- **How it showed.** SIGABRT with "exception not rethrown", in 14 of 14 processes.
- **Cause.** A finalizing interpreter ends a thread that takes the GIL with `pthread_exit`, whose unwinding left the
  `noexcept` destructor of nanobind's `gil_scoped_release`.
- **Fix.** `GilRelease` stops the unwinding and blocks that thread until the process ends. Letting it unwind would release
  Python objects without the GIL.
- **Test.** The regression test below.
- **Cost.** None.

**Regression tests.**

- `tests/python/test_process_events.py::test_exit_with_daemon_thread_is_clean`
