# T10: promise check is less strict

Status: open.

- **Found by** a model.
- **Symptom.** `make check-promises` fails with seed 90417, and its checker is less strict than that of 0.2.0.
- **Fix.** None has been tried yet.

**Test,** which is expected to fail:

- `tests/docs/test_suite_strictness.py::test_promise_check_has_the_same_faults_on_seven_machines`
