# H67: A lookup on a helper thread of a `process` callback deadlocks

Status: fixed.

- **Found by** the model that tested the part `values`.
- **How it shows.** Callbacks that wait for a lookup in `std::async` never return, once they occupy every thread of the pool.
- **Cause.** The fix of H36 recognizes a nested scan by its thread.
- **Fix.** A pool is stalled once each of its threads has been in one `process` callback of the C++ API for 100 ms. A scan
  with no running task then runs its own queued tasks on its calling thread. That adds no thread, and covers any depth.
- **Test.** `test_lookup_on_helper_thread_returns`.
- **Cost.** Such a lookup starts up to 150 ms late, and uses one thread. A scan's calling thread wakes every 50 ms while it waits.
  Beside slow callbacks of other scans, `process` can run on the calling thread.
- **Options,** none of them built. A nested pool for every scan that starts during a callback, or that finds its pool stalled, would
  multiply the threads of unrelated scans. Without the 100 ms, scans that share a pool would often exceed its size.

**Regression tests.**

- `tests/cluster/test_cpp_api_scans.py::test_lookup_on_helper_thread_returns`
