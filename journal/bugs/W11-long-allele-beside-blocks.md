# W11: an allele of over 200 bases gets an inflated AF beside batches with blocks

A model that tested the part `answers` found it. A 351-base singleton among 100 covered samples had AF=0.5.

**Cause.** Only `resolve_unlisted` knew that records beyond the first 200 bases are not examined. Rules 2 and 3 took
them for absent.

**Fix.** Rule 3 gives `kUnknownOverlap` where a record reaches that limit and does not decide the rest. Rules 2 and 3
also consult the batch's structural starts. One END block over the whole allele still gives calls, and a gap within the
limit still gives missing cells.

**Tests.** The regression test below; `test_long_allele_beside_blocks` in
`tests/cluster/test_allele_frequency.py`.

**Cost.** With FORMAT/LEN and several samples, the site columns give only the longest block, so AF is undefined even if
every block covers the allele. It is also undefined beside a gVCF batch of 0.1.0, which has no structural starts.

**Regression tests.**

- `tests/cluster/test_assumed_cells.py::test_long_allele_frequency_beside_blocks`
