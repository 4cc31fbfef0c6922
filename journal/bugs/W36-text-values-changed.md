# W36: Calls under FORMAT `.` are dropped, and a GT index wraps around

**Found by** a model that tested part `ingest`. `0/4294967297` was stored as `0/1`, the Float `0x10` as 16, and the
byte 7 as `.`.

**Cause.** htslib accepts all of these, and nothing checked them before it.

**Fix.** `TextParser` refuses each by name.

**Tests.** `RefusesValuesThatWouldChange`, and two cases of
`test_text_values_are_exact_or_refused`.

That script's third case, `--output`, is W41, and runs as a test of that bug.

**Regression tests.**

- `tests/cluster/test_input_values.py::test_text_values_are_exact_or_refused`
