# M21: The least limit omits the length of sample names

Status: fixed.

- **Found by** the model that tested the part `budgets`.
- **Symptom.** `view` of 300,000 names of 64 characters took 172 MiB at the 87M that it named.
- **Cause.** The estimate had a constant size per name.
- **Fix.** It adds each name's bytes past the eighth: 173 MiB at 204M.
- **Test.** `test_minimum_limit_includes_sample_names`.

**Regression tests.**

- `tests/cluster/test_view_memory.py::test_minimum_limit_includes_sample_names`
