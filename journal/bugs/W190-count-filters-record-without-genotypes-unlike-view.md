# W190: `count` filters a record without genotypes unlike `view`

Status: fixed.

- **Found by** a model that tested the connectors.
- **Symptom.** For a record with only DS, `count --max-ac` listed it with AC=0 and `view` dropped it. `--non-reference` did the opposite.
- **Cause.** `count` took the lack of GT for AC=0.
- **Fix.** It has the rules of `view`: a row without genotypes passes no bound, and rules out no carrier. `score` and `count --per-sample` share the first.
- **Cost.** None.

Tests:

- `tests/cluster/test_row_filters.py::test_record_without_genotypes_is_filtered_alike`
