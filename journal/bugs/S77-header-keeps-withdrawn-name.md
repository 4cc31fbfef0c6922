# S77: header keeps withdrawn name

Status: open.

- **Found by** a model that tested the part `known`.
- **Symptom.** A hidden header line returns at a restart, for a long name or one with a comma.
- **Fix.** None has been tried yet.

## The report

Its causes come from reading the code.

- **Promise:** WDR6. `Doe,Jane`, or a name of 129 bytes, is withdrawn, and then her batch. Another batch's line with that name stays hidden until the coordinators restart, and then returns for good. `--case=identifier` shows `##FILTER=<ID=<a,alice>`. 4 of 4.
- **Cause:** only the hash remains, and `has_matching_name` (header_redaction.cc) assumes at most 128 bytes without `=`, `,` or `"`. A running coordinator keeps its earlier result, so coordinators can also disagree. **Right:** store the name's size with its hash.

**Test,** which runs `tests/reproducers/known/header_keeps_withdrawn_name.py` and is expected to fail:

- `tests/reproducers/test_open_bugs.py::test_promise_holds`
