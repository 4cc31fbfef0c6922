# S64: a calls task reveals a withdrawn sample's genotypes

Status: fixed.

- **Found by** a model that tested access.
- **Symptom.** Before the erasure, a reader's calls task that selected a withdrawn sample did its work, or failed, only where that sample was a carrier.
- **Cause.** Each operator had to check for hidden samples before it used the packed decoder, and the calls operator's site filter did not.
- **Fix.** `SelectedTile::decode_slices()` decodes only the visible samples and fills in missing cells, the task reads no extent of a hidden sample, and the
  packed decoder asserts that none is selected. The calls operator skips its filter for such a selection, which the client library never makes.
- **Not measured.** A position-major unit holds all samples of a tile, so the time to decode it includes a withdrawn sample's share until the erasure.

**Regression test.**

- `tests/cluster/test_withdrawal_side_channels.py::test_task_outcomes_omit_withdrawn_cells`
