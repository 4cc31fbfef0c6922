# W129: a short row takes its weight or ID from the next column

Status: fixed.

- **Found** by a model that tested 59e34c3b.
- **Symptom.** After `awk` had dropped an empty cell, the standard error was scored.
- **Cause.** Variant tables accepted every short row, and sample tables ignored that SEX could shift.
- **Fix.** A short row is refused if an unused column precedes a used one, also for the names of genes and for FID and SEX. A weight is also
  refused if the next column has numbers. `tests/unit/tables/generated_tables_test.cc` changes generated tables of every kind.
- **Cost.** A table whose empty last cells were trimmed is refused under those conditions.

Tests:

- `tests/cluster/test_variant_meaning.py::test_no_weight_is_lost_or_shifted`
- `tests/cluster/test_sample_tables.py::test_psam_has_the_stated_family_and_sex`
