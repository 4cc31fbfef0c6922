# S34: "<" in the ID of a FILTER pairs with ">" in its Description

Status: fixed.

- **Found by** a model that tested the fix of S31, whose regression it was.
- **How it showed.** The line of the filter `DP<10` kept a withdrawn name.
- **Cause.** The two characters were taken for brackets, so the ID included the Description.
- **Fix.** A bracket that is still open at the next quoted value encloses nothing.
- **Test.** `test_filter_with_comparisons_loses_name`, seen to fail without the fix.

**Regression tests.**

- `tests/cluster/test_header_redaction.py::test_filter_with_comparisons_loses_name`
