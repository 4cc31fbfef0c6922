# S31: An unquoted `<a,b>` defeats the redaction of a definition

Status: fixed.

- **Found by** a model, as a lead from reading the code; another showed it on real processes.
- **How it showed.** `Source=<a,alice>` stayed after the withdrawal of alice, and `Source=<alice,b>,Number=R` lost its Number.
- **Cause.** `HeaderLine` ended a value at its first comma, whereas htslib nests angle brackets.
- **Fix.** `find_value_end` nests them too.
- **Tests.** `test_redacted_definition_keeps_number`, seen to fail without the fix.

**Regression tests.**

- `tests/cluster/test_header_redaction.py::test_redacted_definition_keeps_number`
