# T11: fault tests repeat failed steps

Status: open.

- **Found by** a model.
- **Symptom.** Several fault tests repeat a failed step, for 30 to 300 s.
- **Fix.** None has been tried yet.

**Test,** which is expected to fail:

- `tests/docs/test_suite_strictness.py::test_fault_tests_repeat_no_failed_step`
