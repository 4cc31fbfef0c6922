# S79: a task's `useful_bytes` reveals a withdrawn sample's sex

Status: fixed.

- **Found by** a model that tested access.
- **Symptom.** Before the erasure, a task for one withdrawn sample on chrY reported 629 bytes for a woman and 1,711 for a man.
- **Cause.** The value was the size of the stored units, which hold the hidden cells. Site tasks counted masked AC, AN and AF in the same way.
- **Fix.** For a chunk with a redaction, the node reports the size of the result instead, for every operator.
- **Cost.** Until the erasure, `useful_bytes` of `--stats` counts those tasks' results.

**Regression test.**

- `tests/cluster/test_withdrawal_side_channels.py::test_task_outcomes_omit_withdrawn_cells`
