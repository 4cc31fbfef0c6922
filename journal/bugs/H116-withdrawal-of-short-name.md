# H116: withdrawing a short name stalls every query

Status: fixed.

- **Found by** a model that tested withdrawals.
- **Symptom.** After `withdraw 1`, no scan was planned if a header line listed tens of thousands of names such as `S000123_1`.
- **Cause.** For each match, `find_naming_lines()` parsed the whole line again, and searched all of it for a remaining name around the match.
- **Fix.** It does both once per line, and finds the enclosing name by binary search. The search of a line also tries only the sizes that names have,
  instead of every delimiter up to the longest name, so one very long name no longer makes it quadratic.

**Regression test.**

- `tests/cluster/test_large_headers.py::test_withdrawal_of_short_name_stalls_no_query`
