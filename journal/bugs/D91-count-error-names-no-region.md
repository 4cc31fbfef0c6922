# D91: the errors of `count` and `calls` name no region

Status: fixed.

- **Found by** a model that tested the storage with lost chunks.
- **Symptom.** With an unreadable stripe they named only a site group's index.
- **Cause.** The task executor had its own description of a read.
- **Fix.** It names the positions of the group's first and last records.
- **Cost.** None.

**Regression test.**

- `tests/cluster/test_scan.py::test_corrupt_chunks_are_bypassed_or_refused`
