# W76: A locus's call depends on an unrelated batch's declaration

Status: fixed.

- **Found by** a model that tested the fix of W75.
- **How it showed.** Inside a locus with 0/0, plain `view` gave `./.`, unless a declared batch or a filter was selected.
- **Cause.** `may_have_reference_blocks` was false for a batch that has only loci, so the scan had no context.
- **Fix.** It holds for every batch that defines END.
- **Tests.** `test_locus_call_is_independent_of_other_declaration`, seen to fail without the fix.
- **Options.** The locus keys would miss W81's loci. A flag in the manifest would save the cost, but needs a change of format.
- **Cost.** Undeclared batches that define END are scanned with context. For two of 100 samples and 20,000 sites, alternately on
  a loaded machine, `view` took 0.30, 0.21 and 0.21 s before and 0.23, 0.22 and 0.24 s after; 1,000 bases took 0.03 to 0.04 s
  and 0.04 to 0.05 s. The output was equal.

**Regression tests.**

- `tests/cluster/test_repeat_loci.py::test_locus_call_is_independent_of_other_declaration`
