# D87: under a thread limit, Python raises foreign errors

Status: fixed.

- **Found by** a model that tested the known issues.
- **Symptom.** Under a low `ulimit -u`, calls raised a plain `MemoryError` or `RuntimeError`.
- **Cause.** The start of a call's thread, and of an iterator's, was outside `catch_allocation_failure()`.
- **Fix.** Both, and `connect()`, raise `OutOfMemoryError`. An interrupt that cannot start a thread stops the call from the caller's own.
- **Cost.** None.

**Regression test.**

- `tests/python/test_call_threads.py::test_call_without_a_thread_raises_out_of_memory_error`
