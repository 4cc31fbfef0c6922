# M40: many format fields exceed least limit

Status: open.

- **Found by** a model that tested the part `stress`.
- **Symptom.** The estimate stops at 5 FORMAT fields.
- **Fix.** None has been tried yet.

## The report

Its causes come from reading the code.

- **Trigger:** `view` of 16 FORMAT fields of 40,000 samples
- **Limit; peak; control's peak (MiB):** 64; 131; 49
- **Cause:** The estimate stops at `kMaxFieldCount` = 5, and ignores a field's width

**Test,** which runs `tests/reproducers/stress/many_format_fields_exceed_least_limit.py` and is expected to fail:

- `tests/reproducers/test_open_bugs.py::test_promise_holds`
