# W71: An allele that partly overlaps a monomorphic locus has an inflated AF

- **Found by** the model that tested the part `values`.
- **How it shows.** A deletion that starts one base before a repeat had AF=0.5 instead of 0.005.
- **Cause.** After the fix of W68, the locus still counted as a block where it overlapped a row, and so did not cover all of
  it.
- **Fix.** In a batch whose profile has no block, such a record is an ordinary one with `ALT=.`.
- **Test.** The regression test below.

**Regression tests.**

- `tests/cluster/test_repeat_loci.py::test_deletion_beside_locus_has_no_inflated_frequency`
