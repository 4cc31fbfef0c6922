# W77: DP and GQ from a locus are lost in a query without GT

Status: fixed.

- **Found by** a model that tested the fix of W75.
- **How it showed.** `read()` had DP=30 inside a locus, and `open_dataset()` -1.
- **Cause.** That of W76: the scan did not read GT for such a batch, so no sample counted as covered.
- **Fix.** That of W76.
- **Tests.** `redaction/locus_depth_depends_on_fields.py`, seen to fail without the fix.
