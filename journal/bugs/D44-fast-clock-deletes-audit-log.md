# D44: One fast clock deletes audit files

Status: fixed.

- **Found by** the model that tested the part `operators`.
- **How it shows.** A coordinator whose clock is briefly ahead by more than `audit.retention_days` deletes all of its audit files.
- **Cause.** The retention used that coordinator's clock alone.
- **Fix.** It uses the earlier of that clock and the voters' median, and no file expires until a majority has reported its time.
- **Test.** `test_fast_clock_keeps_audit_log`, which fails on 4bd8e9a.

**Regression tests.**

- `tests/fault/test_clock_faults.py::test_fast_clock_keeps_audit_log`
