# D91: the errors of `count` and `calls` name no region

Status: fixed.

- **Found by** a model that tested the storage with lost chunks.
- **Symptom.** With an unreadable stripe they named only a site group's index.
- **Cause.** The task executor had its own description of a read.
- **Fix.** It names the positions of the group's first and last records.
- **Cost.** None.

**Regression test.**

- `tests/cluster/test_task_errors.py::test_tasks_name_the_region_of_an_unreadable_stripe`
