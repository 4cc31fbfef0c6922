# W81: A locus without a known INFO key cancels `--unlisted reference`

Status: fixed.

- **Found by** a model, as a lead from reading the code; another showed it on real processes.
- **How it showed.** This is what remained of W68: AF was 0.5 instead of 0.25, on another contig.
- **Cause.** Only a list of INFO keys told a monomorphic locus from a reference block.
- **Fix.** `ALT=.` with a REF of several bases that reaches END is a locus too, because END then adds nothing to the record.
- **Tests.** `test_spelled_locus_keeps_unlisted_reference`, seen to fail without the fix.
- **Not a bug: a locus with one base as REF and only unknown keys.** `C . END=5005;UNIT=CAG` is a reference block by the definition
  in `docs/reference/matrix.md`, and true `ALT=.` blocks also have keys of their caller, so the input cannot separate the two. Rule 4 applies:
  the batch's samples are missing at unlisted sites, and count in `N_MISSING`. No call is invented, whereas the other reading would
  make the uncovered parts of a gVCF reference. The ingest warns that `--unlisted reference` has no effect. A model checked the
  warning and the counts on real processes.

**Regression tests.**

- `tests/cluster/test_repeat_loci.py::test_spelled_locus_keeps_unlisted_reference`
