# H159: A series of `withdraw --keep-info` stalled a distant client's scan without INFO

Status: fixed.

- **Found by** a model that reviewed the fix of [S82](S82-old-grant-returns-rehidden-info-key.md), which caused it. No release has it.
- **Symptom.** With 500 ms per packet to the coordinator, `view --no-info` of an unaffected sample ended only with the series.
- **Cause.** A renewed grant that left an optional key visible read no site chunk after the next withdrawal, whatever the task's columns.
- **Fix.** The grant lists those keys, and the node refuses only a task that returns one.
- **Cost.** A new field in a grant.

**Regression tests.**

- `tests/cluster/test_withdrawal_remains.py::test_renewed_grant_returns_no_key_that_is_hidden_again`
