# D82: weights with decimal commas, or an empty last column, are refused

Status: fixed.

- **Found** by a model that tested 59e34c3b.
- **Symptom.** `rs1;G;0,25` and `rs1,G,0.25,` failed.
- **Cause.** Only a decimal point and exactly three cells were read.
- **Fix.** Both are read. `1,500` is still refused.
- **Cost.** None.

Tests:

- `tests/cluster/test_variant_meaning.py::test_weights_as_users_save_them`
