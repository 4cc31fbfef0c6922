# Lead: counters overflow at 2³¹ sites

Refuted for one sample. No earlier run had more than 1,000,000 sites.

A C program piped a BCF of one sample and 2,200,000,000 sites on two contigs into `fidelis ingest` of 6c3eb6f, on 7 local
machines. Every millionth site was heterozygous. The ingest took 946 s, so it is no part of the tests.

| Check | Result |
|---|---|
| `ingest` and `batches` | 2,200,000,000 sites |
| `view -Ou` | 94,600,000,248 bytes: the header's 248, and 43 per site |
| `view --non-reference` | 2,200 rows, from the first carrier site to the last |
| `view` around site 2³¹, and `view` and `count` of the last sites | The expected rows |
| Shards 999,990 and 999,991 of 1,000,000 | Adjacent, and they end with the last site |

The later shards that were read were empty, which affects only the balance. Not tried: a whole `count`, Python's arrays, an
erasure, and 2³² sites.
