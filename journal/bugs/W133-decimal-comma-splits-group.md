# W133: the group `0,5` becomes two groups

Status: fixed.

- **Found** by a model that tested 59e34c3b.
- **Symptom.** The doses `0,5` and `1,5` gave the groups 0, 1 and 5.
- **Cause.** Only spaces and brackets made a list ambiguous.
- **Fix.** A comma between digits does too.
- **Cost.** Several numeric groups of one sample need a row each.

Tests:

- `tests/cluster/test_sample_tables.py::test_decimal_comma_does_not_split_a_group`
