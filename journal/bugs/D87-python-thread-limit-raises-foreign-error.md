# D87: python thread limit raises foreign error

Status: open.

- **Found by** a model that tested the part `known`.
- **Symptom.** Under a thread limit, Python raises foreign errors.
- **Fix.** None has been tried yet.

## The report

Its causes come from reading the code.

- **Script, entry:** `python_thread_limit_raises_foreign_error.py`; threads
- **Trigger and result:** Under a low `ulimit -u`, calls raise a plain `MemoryError` or `RuntimeError`
- **Runs:** 2 of 2
- **Cause; right behavior:** `submit_task` in `call_cancellable`, and the thread of `BasicBlockStream`. Raise `OutOfMemoryError`

**Test,** which runs `tests/reproducers/known/python_thread_limit_raises_foreign_error.py` and is expected to fail:

- `tests/reproducers/test_open_bugs.py::test_promise_holds`
