# W33: `--callable` and `genes import` read 1-based tables as BED

**Found by** a model that tested part `ingest`. The first base of each range was lost.

**Cause.** `--callable` forced BED, and the gene reader did so for a `#` header unless the name had one of three
suffixes.

**Fix.** Both use one rule in `IntervalParser`. A file with a header and a suffix has the coordinates of `-R`. A
pipe without a header stays BED. The files in between, which the documents read both ways, are refused.

**Tests.** `test_one_based_table_is_not_read_as_bed`; `ArgumentThatExpectsBedNeverMisreadsATable`.
`test_callable_regions_limit_the_assumption` used such a file, `targets.txt`, and now names it `targets.bed`.

**What failed.** The first fix took any suffix but `.bed` as a table's, so `targets.bed3` with a `#` header became
1-based. A model that tested it found that. Only `.csv`, `.tab`, `.tsv` and `.txt` are now.

**Regression tests.**

- `tests/cluster/test_table_forms.py::test_one_based_table_is_not_read_as_bed`
