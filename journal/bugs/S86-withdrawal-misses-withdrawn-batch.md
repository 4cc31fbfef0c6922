# S86: `withdraw` exited with 0 for a reused name in a withdrawn batch

Status: fixed.

- **Found by** a model that tested the operator's tools.
- **Symptom.** The backup of that batch kept the sample, and the undo of `withdraw --batch` returned it.
- **Cause.** As for S66: the earlier holder of the name matched, so no event was appended.
- **Fix.** S66's fix covers withdrawn batches too. The backup takes the repeated withdrawal for a new one.
- **Cost.** Without `--allow-reused-names`, a list with such a name is refused. That check reads the manifests of the batches that were
  committed after the name's own, and are withdrawn.

**Regression tests.**

- `tests/cluster/test_repeated_recovery.py::test_withdrawal_reaches_a_reused_name_of_a_withdrawn_batch`
