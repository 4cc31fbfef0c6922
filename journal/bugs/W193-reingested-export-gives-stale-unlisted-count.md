# W193: an ingested export gives a stale N_UNLISTED

Status: fixed.

- **Found by** a model that tested the connectors.
- **Symptom.** `-G --info N_UNLISTED` returned the stored value of a batch that was ingested from an export.
- **Cause.** The key was copied like any other, so nothing forced its computation.
- **Fix.** Like AC, AN and AF, it is returned as stored only for one whole batch. Otherwise it is computed, or omitted with a warning.
- **Cost.** None.

Tests:

- `tests/cluster/test_row_filters.py::test_stored_unlisted_count_is_not_returned_for_another_selection`
