# W40: a missing cell's ploidy depends on the other selected samples

A model that tested the part `answers` found it. A female was `./.` alone, and `.` beside a male of her batch.

**Cause.** The cell got the width of its batch's derived calls, and was then padded to the row's.

**Fix.** Derived calls are written at the row's width.

**Tests.** The regression test below; `test_missing_cell_has_the_ploidy_of_its_row` in
`tests/cluster/test_allele_frequency.py`.

**Cost.** None known.

**Options and limits.** `test_reference_blocks_give_calls_where_they_cover_the_whole_span` expected the bug in one cell:
`.` beside a haploid sample in a diploid row. It now expects `./.`, and is otherwise unchanged.

**Regression tests.**

- `tests/cluster/test_assumed_cells.py::test_missing_cell_is_independent_of_selection`
