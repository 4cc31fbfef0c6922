# H117: workers wait for tasks of their own pool

Status: fixed.

- **Found by** two models, which tested the clients and derived cells.
- **Symptom.** Threads that shared a Python client hung for good if their rows needed span probes. So did `list_calls()` in `process` callbacks.
- **Cause.** A nested scan chose the nested pool only inside a task of an `EventLoop`, and `read()` builds its arrays in `run_parallel()`. The blocks of
  `list_calls()` were in a `TaskWindow` on the client's pool, which had no fallback at all.
- **Fix.** A scan on any worker of the client's pool uses the nested pool. Every `OrderedStage` on a pool, and so every `TaskWindow`, runs its own queued
  tasks while it waits on a worker of that pool, or while the pool is stalled.
- **Rejected.** Asserting that no worker waits for its own pool: users' callbacks can do so indirectly, and running the task is as simple as aborting.
- **Wrong guess.** The first test passed without the fix: a probe needs the pool only if the batch has a record inside the span.
- **Cost.** A thread that waits for a stage wakes every 50 ms.

**Regression tests.**

- `tests/python/test_shared_client.py::test_reads_with_span_probes_return`
- `tests/cluster/test_cpp_api_scans.py::test_calls_in_callback_return`
