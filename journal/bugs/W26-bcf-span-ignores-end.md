# W26: one record has another span as BCF than as VCF

A model that tested the part `ingest` found it. The same `<DEL>` in two batches gave two rows.

**Cause.** Ingest trusted rlen, which htslib 1.24 takes from the greater of END and SVLEN.

**Fix.** `measure_span` gives every span from REF, END and SVLEN. Readers apply it to the site pages of a batch of
`profile_version` 0 that defines either key. The content digest still covers rlen, so that repeats of stored batches
match.

**Tests.** The regression test below; `tests/cluster/test_stored_profiles.py`.

**Cost.** Scans of such earlier batches always read the alleles and the structural INFO, and decode each page at once.
END=POS now outranks SVLEN, as documented.

**Options and limits.** The stored span of an earlier record with FORMAT/LEN is never shortened, because only its tiles
hold LEN. Its alleles get the right ends.

**Measured.** Client CPU seconds of 3 alternating runs with 4 threads, on a machine that other jobs overloaded. The nine outputs
of each query were equal. fe6b338 has other fixes too.

| Query | 727122b | fe6b338, store of 727122b | fe6b338, own store |
|---|---|---|---|
| `view -Ou` of one sample, 2 million blocks | 0.21, 0.17, 0.14 | 0.38, 0.37, 0.36 | 0.24, 0.16, 0.26 |
| `view -Ou` of two batches of 5,000 samples and 20,000 sites | 0.41, 0.35, 0.35 | 0.40, 0.40, 0.31 | 0.44, 0.35, 0.39 |
| `count` of those sites in all three batches, with default threads | 0.16, 0.16, 0.15 | 0.22, 0.23, 0.35 | 0.18, 0.17, 0.16 |

**Regression tests.**

- `tests/cluster/test_input_values.py::test_bcf_span_follows_end`
