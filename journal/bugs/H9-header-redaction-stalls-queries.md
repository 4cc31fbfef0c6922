# H9: With a header line per sample, many withdrawals make queries time out

**Found by** the models that tested the parts access and catalog.

**How it showed.** With 150,000 `##SAMPLE` lines and 60,000 withdrawn samples, a lookup failed after 30 s.

**Cause.** Each line was searched for each name, in every plan until one had cached the result.

**Fix.** The delimited substrings of a line are looked up in a hash table, once per withdrawal, when the index is built. That lookup
now took 1 s.

**Test.** The two regression tests of H9. **Cost.** That of [S7](S7-header-names-withdrawn-sample.md).
