# S52: another batch's header kept `SM:4711`

Status: fixed.

- **Found by** a model that tested the clients.
- **Symptom.** After `withdraw 4711`, a read group in another batch's header still named the sample.
- **Cause.** A short number counts as a name only in a context that denotes a sample, and a colon did not link a key with its value.
- **Fix.** It does, and any value of `SM:` counts.
- **Test.** `test_read_group_loses_numeric_name`.
- **Cost.** A line such as `normal: 17`, where 17 is a count, is hidden once a sample 17 is withdrawn.

**Regression tests.**

- `tests/cluster/test_header_redaction.py::test_read_group_loses_numeric_name`
