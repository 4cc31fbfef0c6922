# D48: A header that defines END makes a query of DP need MIN_DP

Status: fixed.

- **Found by** a model that tested the fix of W76, whose regression it was.
- **How it showed.** `--fields GT,DP --layout position` of two batches without a block was refused for MIN_DP.
- **Cause.** Every batch that defines END read the fields that a monomorphic locus needs.
- **Fix.** Where that would add a field without a position-major copy, the query first looks for such a locus in its regions.
- **Test.** `test_end_definition_needs_no_unused_field`, seen to fail without the fix.
- **Cost.** Such a query reads the sites of each of those batches once more; not timed.

**Regression tests.**

- `tests/cluster/test_field_selection.py::test_end_definition_needs_no_unused_field`
