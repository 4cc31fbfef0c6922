# H67: A lookup on a helper thread of a `process` callback deadlocks

Status: open.

- **Found by** the model that tested the part `values`.
- **How it shows.** Callbacks that wait for a lookup in `std::async` never return, once they occupy every thread of the pool.
- **Cause.** The fix of H36 recognizes a nested scan by its thread.
- **Fix.** None has been built. Giving a nested pool to every scan that starts during some callback would multiply the
  threads of unrelated scans. The remaining option is to move a scan's queued tasks there once its pool has stalled.
- **Test.** The script of H67 in `tests/regression`, which is expected to fail.
