# D17: `--commit` accepts a part inside another part's range

**Found by** a model that tested part `connectors`. One ingest of the same files was refused.

**Cause.** The commit compared the spans of site groups, which leave gaps within a file.

**Fix.** A part describes the range of each file on each contig, which is what one ingest compares.

**Tests.** `test_commit_refuses_nested_part`.

**Regression tests.**

- `tests/cluster/test_input_files.py::test_commit_refuses_nested_part`
