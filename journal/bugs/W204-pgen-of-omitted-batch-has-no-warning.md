# W204: pgen of omitted batch has no warning

Status: open.

- **Found by** a model that tested the part `cells`.
- **Symptom.** A PGEN gives no warning where `-f` leaves a batch out for an overlapping record.
- **Fix.** None has been tried yet.

## The report

Its causes come from reading the code.

- **Promise:** OUT12. **Script:** `pgen_of_omitted_batch_has_no_warning.py`.
- **Trigger:** `-f PASS` beside a filtered overlapping record. **Cause:** `check_pgen_row` tests only `has_uncallable_batch`.

**Test,** which runs `tests/reproducers/cells/pgen_of_omitted_batch_has_no_warning.py` and is expected to fail:

- `tests/reproducers/test_open_bugs.py::test_promise_holds`
