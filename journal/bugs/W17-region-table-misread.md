# W17: Seven forms of `-R` table select other records

**Found by** a model that tested part `ingest`. The title `Regions,,` selected whole contigs, and a depth column was
read as END.

**Cause.** The reader accepted extra cells in nearly any row, took a title for a one-column header, ignored headers
with a space after the `#` or with bcftools' column numbers, and looked for `#` headers only before the data.

**Fix.** Extra or missing cells are accepted only if the interval's columns come first, and an extra cell cannot be
its END. A whole contig followed by a position is refused, as is a row whose commas or spaces may separate
thousands. The headers of NumPy with commas and of `bcftools query -H` are read, and a later `#` header applies to
its rows. A comment such as `# chrom pos depth` may be a sentence, so each row is read both ways, and refused if the
results differ.

**Tests.** `test_region_table_is_exact_or_refused`; `RegionRowsWithTwoReadingsAreRefused` and
`EachHeaderOfARegionTableApplies`. L3 has the check of ordinary tables.

**Options.** Taking every such comment as a header would read `1 100 200` under `# chromosome position list` as one
position.

**What failed.** The first fix took `#chr position ranges of the second panel` between two rows as a header, as a
model that tested it found. A comment with spaces is now a header only before the rows, and if it has no more words
than they have cells.

**Regression tests.**

- `tests/cluster/test_table_forms.py::test_region_table_is_exact_or_refused`
