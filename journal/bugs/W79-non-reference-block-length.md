# W79: A block with a `<*>` call ends at other samples' LEN

Status: fixed.

- **Found by** a model, as a lead from reading the code; another showed it on real processes.
- **How it showed.** A sample with `0/1:10` was missing inside its next block while another sample had LEN 90.
- **Cause.** A call that is not reference contradicted up to the record's span, which is the greatest LEN.
- **Fix.** It does so up to the sample's own LEN, in `LengthCoverage` and in the evidence of a derivation
  (`is_length_only`), also for a record that fails the filters.
- **Tests.** `test_non_reference_block_has_own_length`, seen to fail without the fix.

**Regression tests.**

- `tests/cluster/test_length_block_counts.py::test_non_reference_block_has_own_length`
