# H8: Until the erasure, `count` of overlapping records fails with "frame too large"

**Found by** the model that tested the part answers.

**How it showed.** With 520 blocks over each of 17,000 alleles, one task took 82 MB, and no source accepted it.

**Cause.** A task was bounded by its sites, but not by the evidence of its derivations. Without a withdrawal, the client
decoded the pages after the same failure.

**Fix.** A task takes at most 262,144 elements of evidence. The client counts the other derivations from the evidence's
cells, as it does for those that span two tiles. Tasks share a request only up to half the message limit.

**Test.** The regression test below. **Cost.** Those derivations use the client's CPU.

**Regression tests.**

- `tests/cluster/test_queries_before_erasure.py::test_count_request_fits_a_frame`
