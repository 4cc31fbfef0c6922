# W34: The order of files changes a sample's ploidy

**Found by** a model that tested part `ingest`. Descending files of a chrX of unknown length gave `./.` instead of
`0`.

**Cause.** A zone had one tracker, which drops its runs when the position decreases.

**Fix.** Where runs are kept, each file has its own tracker. The commit already sorts and joins such counts for
parts.

**Tests.** `test_ploidy_is_independent_of_file_order`.

**Cost.** Such a chrX takes the memory of its runs once per file.

**Regression tests.**

- `tests/cluster/test_input_values.py::test_ploidy_is_independent_of_file_order`
