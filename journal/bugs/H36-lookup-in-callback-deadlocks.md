# H36: A C++ lookup inside a `process` callback deadlocks

- **Found by** the model that tested the part `clients`.
- **How it shows.** No return within 45 s, with a pool of 2 threads.
- **Cause.** The inner scan's decode tasks wait in the pool whose threads are all in `process`.
- **Fix.** A scan that runs on a thread of another scan's task sends its tasks to that pool's nested pool, which starts on
  demand. That covers any depth, and two clients that call each other. An error was the other option, but the manual promises
  scans from any thread. Adding a thread to the pool for each waiting callback would have let `process` run on more threads
  than the pool's size.
- **Test.** The regression test below.

**Regression tests.**

- `tests/cluster/test_cpp_api_scans.py::test_lookup_in_callback_returns`
