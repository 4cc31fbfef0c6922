# The synthetic cohort and the answer check

## Problem

The benchmarks need 10 billion cells or more, on machines that do not hold the input, with every
answer checked, and the data must not be easier to compress than real calls.

## Options for the check

| Option | Verdict |
|---|---|
| Compare with bcftools on the input files | 47 M cells/s, and the files would have to be on every client. Used by the tests and the demo only. |
| Regenerate each cell during the scan | Generation is several times slower than decoding, so the check would set the load. |
| Sum a hash of each row during the scan, and recompute the sum from the generator afterwards | Chosen. It needs every cell to be a pure function of seed, site and sample. |

Integer widths are therefore fixed (AD, DP and GQ 8 bits, PL 16 bits). The narrowest width would
depend on all samples of the record, and a one-sample answer could not be recomputed alone.

## Model

- Genotypes: each haplotype has a rank that changes every 1,024 sites, at its own offset. An allele
  is an aligned interval of ranks, so carriers nest as in a genealogy. Frequencies run from 50% to
  one copy per batch, with an excess of rare ones. 5% of sites are multi-allelic and 8% are indels.
- Reads: depth is the sample's coverage times the site's, plus noise that is correlated over 128
  bases. PL has a per-site and a per-sample base quality and noise that grows with depth.
- A batch omits a site with the probability that none of its haplotypes would carry it.

## Calibration

Bytes per cell of the bgzipped BCF, 2,500 samples by 18,832 sites:

| Profile | Generated | Real |
|---|---|---|
| GT:AD:DP:GQ:PL | 5.56 | 4.50, 4.86 and 5.70 (the three joint-called files) |
| Phased GT | 0.061 | 0.051 (1000 Genomes, 2,504 samples) |
| GT:DS | 0.26 | 0.53 (the imputed file, which also has GP) |

The first parameters landed inside the real range, so they were not tuned. `docs/performance.md`
puts the store's own ratio on these profiles beside the real files'.
