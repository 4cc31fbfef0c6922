# D41: A table whose header ends with a tab is refused

Status: fixed.

- **Found by** the model that tested the part `consumers`.
- **How it shows.** `-S`, `-R` and `--groups` refuse such a table, which 727122b read.
- **Cause.** The check of each row's cell count, from L3's fix, counted the empty name as a column.
- **Fix.** Empty names at the header's end that the first row lacks are no columns. Every row is checked against that count.
- **Test.** `test_header_with_trailing_tab_is_accepted`, which fails on 4bd8e9a.

**Regression tests.**

- `tests/cluster/test_table_forms.py::test_header_with_trailing_tab_is_accepted`
