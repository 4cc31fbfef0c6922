# T14: scenarios without sparse chunks

Status: open.

- **Found by** a model.
- **Symptom.** The history-checked scenarios never read a sparse or counts chunk.
- **Fix.** None has been tried yet.

**Test,** which is expected to fail:

- `tests/docs/test_suite_strictness.py::test_history_scenarios_have_sparse_chunks`
