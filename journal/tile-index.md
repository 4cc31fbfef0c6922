# What a scan reads besides its cells

## Problem

The first format fitted parameters per site in both layouts (depth center, PL quality, contexts, GT classes and links), kept those of the sample-major chunk in its index, and located every block of every field and sample. That is 0.7% of a 256-sample chunk, which looked harmless. On a cluster it was not: with 64 samples per tile, the index took 5 bytes per site against 2 for one sample's cells. A cold genome scan read 14.8 MB for 4 MB of cells, and a GT-only one 10 MB for 0.1 MB. No cache helps, since each sample group has its own indexes.

## Changes

| Change | Effect by itself |
|---|---|
| The index locates records of about 8 KiB, which hold the sizes of their own blocks | A position-major index of 33,000 sites × 64 samples is 1.5 KB. In a GT-only tile it fell from 0.066 to 0.005 bytes per site |
| Allele counts move from the index to the first field's stream | Part of the same figures |
| Sample-major parameters are fitted per block | The sample-major index of that tile is 7 KB, of which about 2 KB are fixed; sizes below |
| Site columns that are not short leave the index | A GT-only scan reads no string dictionaries |

Sample-major bytes per cell:

| Parameters | cyvcf2 | hail | glow | gwasurvivr | 1000 Genomes | Generator: all | GT | GT:DS |
|---|---|---|---|---|---|---|---|---|
| Per site | **2.626** | **2.918** | **1.752** | 0.0711 | **0.0132** | 1.967 | **0.0371** | 0.130 |
| Per block | 2.814 | 3.244 | 2.045 | **0.1071** | 0.0208 | **2.112** | 0.0480 | **0.141** |

Bold is what format 1 does. A tile of up to 2,048 sites keeps per-site parameters, because they take a page or two. So the first three real files do not pay the 7 to 17% that a long tile of the same data would. By these figures, a long batch like the cyvcf2 file would store 1.01 times its BCF, and one like the hail file 0.99.

A GT-only tile keeps them too, at 0.4 to 0.9 bytes per site. Per block, the 1000 Genomes file would store 1.00 times its BCF instead of 0.82.

## Lookups from the sample-major layout

When a position-major chunk was missing, a lookup in a 64-sample tile read 2.6 MB of the sample-major chunk against 73 KB, because each sample had five fields in records of 8 KiB. The fields that predict each other now share an extent, block by block, and sample-major records are 4 KiB. A lookup reads two ranges per sample instead of five, by estimate half the bytes; that was not measured again on a cluster. The price: a genome scan of only AD or DP now also reads PL, about 3 times the bytes. The position-major layout keeps its fields apart.

## Checksums

A range that is decoded from exactly k chunks has no page checksum, so wrong parity would decode silently. Each sample-major record therefore ends with a CRC32C. One per block would have added 2 bytes to a GT stream of about 50; one per record adds 0.1%.
