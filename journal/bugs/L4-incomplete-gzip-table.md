# L4: An incomplete compressed table is accepted

**Found by** a model that tested part `review`. `withdraw -S` of a BGZF list that ended after its first block erased
S1932, the start of the cut name S19325.

**Cause.** Tables were read by `gzread`, which knows no BGZF EOF block and ignores bytes after a gzip member.

**Fix.** Tables use the ingest's `InputStream`, which checks both. That stream had a gap of its own: a BGZF file
after a gzip member needed no EOF block. It does now.

**Tests.** `test_incomplete_gzip_table_is_refused`; `IncompleteCompressedTableIsRefused` cuts
a list at every byte.

**Limit.** Uncompressed text has no end marker, and lists often lack the last newline, so a cut there is
detected only [in the first of several columns](L44-truncated-table-erases-unlisted-sample.md).

**Regression tests.**

- `tests/cluster/test_sample_lists.py::test_incomplete_gzip_table_is_refused`
