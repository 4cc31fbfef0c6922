# T1: The checkers exempt reads that overlap a withdrawal

**Found by** the model that compiled the project's known issues.

**How it showed.** Neither checker reported W1 to W6.

**Cause.** Both followed the documented warning. `tests/promises` accepted any value between the answers before and after the
withdrawal, and any AF. `tests/fault/history` accepted missing cells, and did not compare INFO.

**Fix.** The exemptions are deleted, and the fault checker compares AC, AN, AF and N_UNLISTED. A successful read must equal
one state. A read may fail for a withdrawal only if it says so, and something that it returns was withdrawn while it ran.

**Tests.** `tests/fault/test_stalled_reads.py` gives each checker a real `view` of one batch with stored counts. On the
programs of 727122b, both report P4. `test_checker.py` now expects a violation for the three histories that had the warning.

A promise check of the fixed programs (seed 1, 10 machines, 120 s) had no violation: 2,415 reads were exact, 109 refused,
and 15 ended by a withdrawal. No `view` among those had written a row, which is why the stalled reads are a separate test.

**Audit.** A model that wrote neither checker found that a `view` in the fault checker could have one change without an earlier one,
if both overlapped it. That is now a violation (`test_scan_during_two_changes_has_one_state`).

**Cost.** None for the product.
