# D49: A dataset reports a low memory limit as a withdrawal

Status: fixed.

- **Found by** the model that tested the part `budgets`.
- **Symptom.** Each chunk raised `ConflictError` without a withdrawal, since M14's fix.
- **Cause.** `open_pinned_view` takes every `kInvalidArgument` for a withdrawn name.
- **Fix.** It checks the limit after that conversion. The chunk raises the error, not `open_dataset`, because the estimate is for its sites.
- **Test.** `test_low_limit_is_not_reported_as_withdrawal`.

**Regression tests.**

- `tests/python/test_dataset_memory.py::test_low_limit_is_not_reported_as_withdrawal`
