# T15: inferred causes

Status: open.

- **Found by** a model.
- **Symptom.** The causes of two intermittent failures in CI (H108, H109) are only inferred.
- **Fix.** None has been tried yet.

**Test,** which is expected to fail:

- `tests/docs/test_suite_strictness.py::test_intermittent_failures_have_known_causes`
