# H36: A C++ lookup inside a `process` callback deadlocks

Status: open.

- **Found by** the model that tested the part `clients`.
- **How it shows.** No return within 45 s, with a pool of 2 threads.
- **Cause,** from reading the code. The inner scan's decode tasks wait in the pool whose threads are all in `process`.
- **Fix.** None has been tried.
- **Test.** The script of H36 in `tests/regression`, which is expected to fail.
