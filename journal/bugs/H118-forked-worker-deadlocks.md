# H118: forked worker deadlocks

Status: open.

- **Found by** a model that tested the part `clients`.
- **Symptom.** A worker that is forked during a call deadlocks (timing).
- **Fix.** None has been tried yet.

## The report

Its causes come from reading the code.

`forked_worker_deadlocks.py`: 4 of 4, after 235 to 482 forks on a busy machine; the control had none in 609. Promises PY7 and PY9, and "connect in each worker process".

- **Trigger.** `multiprocessing` with `fork`, the default up to Python 3.13, while another thread of the parent is in `read()` or `connect()`. Reads alone suffice (1 of 401 forks).
- **Result.** The worker connects by itself, as documented, and never returns. There is no error and no timeout.
- **Cause.** The child inherits a held lock. The backtraces show OpenSSL's `CRYPTO_THREAD_write_lock`, and a process-wide mutex on an I/O thread. By the code that is
  `BlockPool::mutex_` in `src/base/large_allocator.cc`, which is held across `mmap`. Only `ClientLink` has a `pthread_atfork` handler.
- **Right behavior.** Make `fork()` wait until no library thread holds such a lock, or raise `FidelisError` in a child that was forked during a call.

**Test,** which runs `tests/reproducers/clients/forked_worker_deadlocks.py` and is expected to fail:

- `tests/reproducers/test_open_bugs.py::test_promise_holds`
