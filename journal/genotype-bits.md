# GT as rows of bits

## Problem

A GT region decoded at 3,500 M cells/s, where a whole scan has to reach about 6,400. A GT-only batch stored 1.04 to 1.07 times its BCF, and its sample-major chunk was 5% larger than the position-major one.

GT was a plane of 2-bit symbols in 16-bit lanes. Each non-zero symbol cost a gap and a class of at least 1 bit, although an unphased one is nearly always 1. Decoding cleared, scattered, XORed, joined and copied 512 bytes per row of 256 samples, in units of 64 rows.

## Decision

A row has one bit per allele, so 256 samples are one AVX-512 vector, and only the positions of set bits are coded. The decoder uses the bits as masks to write BCF cells, ALT counts or the calls that predict other fields. Each ALT allele has its own row, and missing calls, phase and ploidy are rows of a second matrix. The [format](../docs/internals/format/tile-chunk.md) has the details.

| Option | Outcome |
|---|---|
| A counted Rice array in both layouts | Position-major only, where vector code decodes it. By estimate, the counts would be 8% of one sample's stream of about 45 bytes |
| A serial run-length code in both layouts | Sample-major only: it has no count, but takes about 9 cycles per set bit |
| A level for rows without set bits | Not built: the level column would repeat what the gaps say |
| Raw bits for dense rows | Not built: it is no smaller below a share of 1/3, which few linked rows reach |

## Size

`fidelis-codec`, 256 samples per tile; bytes per cell of GT, sample-major / position-major. Each of the last two rows has one part switched off.

| | Generator: GT | Generator: unphased, missing calls | 1000 Genomes | cyvcf2 | hail |
|---|---|---|---|---|---|
| Symbols | 0.0129 / 0.0126 | 0.0228 / 0.0221 | 0.0125 / 0.0129 | 0.0929 / 0.0907 | 0.188 / 0.180 |
| Bits | 0.0110 / 0.0113 | 0.0186 / 0.0188 | 0.0110 / 0.0115 | 0.0790 / 0.0783 | 0.165 / 0.163 |
| No links between alleles' rows | 0.0129 / 0.0128 | 0.0209 / 0.0208 | 0.0155 / 0.0152 | 0.1004 / 0.0991 | 0.174 / 0.172 |
| One level | 0.0138 / 0.0148 | 0.0223 / 0.0235 | 0.0188 / 0.0207 | 0.0996 / 0.0989 | 0.195 / 0.196 |

On a seed that was not used for tuning, the whole chunks of a GT-only tile fell from 0.01338 / 0.01268 to 0.01153 / 0.01140.

| Parameter | Sample-major bytes per cell, generator / 1000 Genomes | Chosen |
|---|---|---|
| Searching 32, 64, 128, 256 rows | 0.01154, 0.01113, 0.01098, 0.01097 / 0.01159, 0.01110, 0.01097, 0.01094 | 128 |
| 3, 4, 5 levels | 0.01115, 0.01105, 0.01098 / 0.01133, 0.01106, 0.01097 | 4 at 256 samples: each level is two more lists to decode |
| At 1,250 samples, a fifth level at 1/600 (whole chunk) | 0.01078 → 0.01064 / 0.01202 → 0.01195 | Yes |
| At 1,250 samples, comparing whole rows instead of their first 256 samples (whole chunk) | 0.01064 → 0.01051 / 0.01195 → 0.01156 | Yes; encoding is up to 5% slower |

## Speed

[tile-codec-speed.md](tile-codec-speed.md) has the method and the figures before and after. The roofline of a row of 256 samples is about 35 cycles, or 25,000 M cells/s: 10 to write it, 15 for its 4 to 7 set bits, and 10 for its site columns. ALT counts reach 19,000, with 37% of the time in writing and 28% in the set bits.

| Change | Measure | By itself |
|---|---|---|
| One stream of GT spans 4 blocks of the other fields | GT of an all-field region | 1.77, 1.78, 1.77; and GT is 7% smaller |
| A copy of each loop for biallelic sites, with its pointers in registers; set bits by the byte | GT-only region | 1.30, 1.29, 1.27 |
| | The same, AVX2 | 1.07, 1.16, 1.27 |

The price of the longer stream: a caller that decodes all fields block by block decodes GT four times, which is about 4% of its time.
