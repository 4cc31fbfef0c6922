# W81: A locus without a known INFO key cancels `--unlisted reference`

Status: fixed.

- **Found by** a model, as a lead from reading the code; another showed it on real processes.
- **How it showed.** This is what remained of W68: AF was 0.5 instead of 0.25, on another contig.
- **Cause.** Only a list of INFO keys told a monomorphic locus from a reference block.
- **Fix.** `ALT=.` with a REF of several bases that reaches END is a locus too, because END then adds nothing to the record.
- **Tests.** `redaction/spelled_locus_cancels_unlisted_reference.py`, seen to fail without the fix.
- **Limit.** A locus with one base as REF and only unknown keys has the form of an `ALT=.` block, which may also have keys
  of its caller. No rule can separate them, so it follows rule 4, and the ingest warns.
