# W128: rows above a header are dropped as a title

Status: fixed.

- **Found** by a model that tested 59e34c3b.
- **Symptom.** After `sort`, `-R` of a gene panel returned one of its three genes.
- **Cause.** A line before the header was a title unless it began as a row without a header does.
- **Fix.** Each title is also parsed under the header, and is refused if it is a row. `tests/unit/tables/generated_tables_test.cc` changes
  generated tables of every kind.
- **Cost.** None.

Tests:

- `tests/cluster/test_variant_meaning.py::test_no_weight_is_lost_or_shifted`
