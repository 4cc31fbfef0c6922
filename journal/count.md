# Allele counts on the nodes

## Problem

`count` must be 10 times faster than bcftools and send under 1% of the bytes of the scan, across
batches with different site lists, with 3 machines down.

## Decisions

**Nodes count tiles; the client merges.** A node knows neither alleles nor other batches. The client
reads the site columns with a site-only scan, sends one request per tile for up to 16,384 rows, and
sums by normalized allele. An aggregation tree over the nodes would cut the client's bytes by the number
of sample groups. It needs a second failure path and moves the same bytes between nodes, so it was
not built.

**Tallies are sent as deviations** from fully called diploid genotypes, by column, through zstd. That
came to 0.77 bytes per site and tile, for tiles of 67 samples.

**The fallback is the scan.** A tile that neither of its nodes can count is scanned and counted on
the client by the same function. Parity reads, moved chunks and erased versions then need no code here.

**The counting loop skips `0/0`** four calls at a time and classifies the others one by one, for any
ploidy.

## Measured

`bench/count_speed.py --cells 2e8`, 24 machines, all five fields, against
`bcftools +fill-tags -Ou` on an indexed BCF. Three alternating runs; the machine had a load of 50 to 65
from other work. CPU time includes the nodes.

| Samples × sites | count, s | bcftools, s | CPU s: count, bcftools | Bytes ÷ scan | Bytes ÷ GT-only scan |
|---|---|---|---|---|---|
| 20,000 × 10,000 | 0.110–0.140 | 13.2–16.8 | 0.65, 16.0 | 0.19% | 13% |
| one gene of it | 0.071–0.148 | 6.6–9.9 | 0.45, 8.4 | 0.19% | 13% |
| 1,000 × 200,000 | 0.213–0.231 | 14.0–16.6 | 1.44, 14.3 | 0.83% | 22% |
| one gene of it | 0.047–0.056 | 0.31–0.45 | 0.17, 0.37 | **1.27%** | 23% |

The last row misses both targets: the median speed ratio is 7. A count of an empty store takes 0.03 s,
which is most of that row's time. No row comes near 1% of a GT-only scan, because sparse genotypes are
themselves only a few bytes per site and tile.
