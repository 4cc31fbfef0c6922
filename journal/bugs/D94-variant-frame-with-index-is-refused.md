# D94: a data frame of variants with a named index is refused

Status: fixed.

- **Found** by a model that reviewed the fix that caused it. No release has it.
- **Symptom.** `set_index(drop=False)` raised pandas's own error. xarray's index `variants`, two unused END columns and an empty row failed
  too.
- **Cause.** The fix of W145 made every named index a column, and checked END for every table.
- **Fix.** An index becomes a column only if it adds one. A repeated END is refused only at a symbolic allele, and empty rows are skipped.
- **Cost.** None.

Tests:

- `tests/python/test_variant_frames.py::test_index_and_unused_columns_change_nothing`
