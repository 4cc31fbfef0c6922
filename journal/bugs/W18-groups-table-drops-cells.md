# W18: `--groups` drops the cells after the second

**Found by** a model that tested part `ingest`. `S1 Type 1` and `S2 Type 2` were counted as one group.

**Cause.** Without a header, nothing checked the number of cells.

**Fix.** A third non-empty cell is refused, and so are a spreadsheet error as a group, and a short row that could
have shifted the group. Joining the cells instead would misread PLINK's `FID IID CLUSTER`.

**Tests.** `test_groups_table_keeps_all_cells`; `NoPartOfAGroupIsDropped`.

**Regression tests.**

- `tests/cluster/test_table_forms.py::test_groups_table_keeps_all_cells`
