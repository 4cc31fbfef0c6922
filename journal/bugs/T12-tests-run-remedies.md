# T12: tests run remedies

Status: open.

- **Found by** a model.
- **Symptom.** Tests run an operator's remedy where the system should need none.
- **Fix.** None has been tried yet.

**Test,** which is expected to fail:

- `tests/docs/test_suite_strictness.py::test_tests_run_no_remedy_for_the_system`
