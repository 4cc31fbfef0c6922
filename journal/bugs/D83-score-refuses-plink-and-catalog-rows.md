# D83: `score` refuses plink2's multiallelic rows, a Catalog row without a position, and the ID `rs1;rs9`

Status: fixed.

- **Found** by a model that tested 59e34c3b.
- **Symptom.** One such row failed the file, or was reported as missing.
- **Cause.** ALT and the entry's ID were not split, and only `hm_pos` could be empty.
- **Fix.** Both are split, and a row without a position and an ID counts as missing.
- **Cost.** None.

Tests:

- `tests/cluster/test_variant_meaning.py::test_results_of_plink2_and_catalog_rows_are_scored`
