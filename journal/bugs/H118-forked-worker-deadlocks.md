# H118: a worker that is forked during a call deadlocks

Status: fixed.

- **Found by** a model that tested the clients.
- **Symptom.** With `multiprocessing`'s `fork` method, about one in 300 workers never returned from its first query while another thread of the parent was in a call.
- **Cause.** The child inherited a process-wide lock that a thread of the parent held: one of OpenSSL's, or that of the block pool. The log, the
  metrics, the registries of `rpc/` and the initialization of a function's static variable have such locks too.
- **Fix.** Each of these is taken under a `ForkGuard` (`src/base/fork_guard.h`), and the Python module makes `fork()` wait until no thread has one.
  The linker wraps the module's static initializations in a guard. A thread releases its OpenSSL state under one.
- **A second cause.** With the locks guarded, about 1 in 3,000 children still aborted with "double free" in `pthread_create()`, as they did before.
  Presumably glibc had been freeing the thread-local storage of a cached stack for another new thread. Threads now start under a guard too.
- **A third cause, found by a second model.** A process's first `count()` imported `numpy.ma`, and a child inherited that module's lock. It is now
  imported with the package, and `fork()` waits for the package's imports of pyarrow, xarray and Dask. It also waits while a call builds a dataset,
  since xarray then imports 582 further modules by itself. A program's own use of those libraries, such as `compute()`, is not covered.
  The first attempt deadlocked the parent: `fork()` presumably held the lock of `logging`, which the import needed. That module is now imported first.
- **Measured** with three threads that connect and read during the forks. Before: 14 deadlocks and 1 abort in 1,896 children. With the locks
  guarded: 3 aborts in 8,251. With both: no failure in 7,006.
- **Rejected.** An error in every child that is forked during a call would also fail the other 299 workers. Resetting the locks in the child would
  leave their data half changed, and cannot reach OpenSSL's.
- **Cost.** In Python, a read lock for each turn of a connection and each large allocation, which was not measured. `fork()` waits for a
  log message that is blocked on stderr. The guards do nothing in the servers, the command line and the C++ API.

**Regression test.** It holds the log's lock, since only that can be held on demand. The second cause has no deterministic test.

- `tests/python/test_call_threads.py::test_child_that_is_forked_during_a_call_inherits_no_lock`
- `tests/python/test_call_threads.py::test_child_that_is_forked_during_a_first_call_can_import`
