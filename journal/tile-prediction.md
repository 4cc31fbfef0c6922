# Prediction in the tile codec

## Problem

Two layouts and RS(17,3) store 2.18 times one layout, and have to fit in one bgzipped BCF. The prototype behind the design estimated 1.9 to 2.6 times the BCF without prediction, and 0.6 to 1.3 with it.

## Result

`fidelis-codec FILE`, 256 samples per tile. Stored is both layouts, the site chunk twice, and parity. It leaves out page checksums and stripe padding.

| Stored ÷ BCF | cyvcf2 | hail | glow | gwasurvivr | 1000 Genomes | Generator: all | GT | GT:DS |
|---|---|---|---|---|---|---|---|---|
| First version | 1.13 | 0.96 | 0.79 | 0.41 | 0.83 | 0.68 | 0.89 | 0.69 |
| Short indexes | 0.98 | 0.94 | 0.76 | 0.49 | 0.82 | 0.71 | 0.89 | 0.71 |
| Format 1: GT as bits, and smaller site chunks | 0.96 | 0.93 | 0.75 | 0.48 | 0.74 | 0.71 | 0.85 | 0.67 |

The real files were used for design, so they are not held-out data. The three rises are the price of short indexes ([tile-index.md](tile-index.md)). The generator's batches had 256 samples, so site chunks weigh more than in a real batch.

## Each transform by itself

Position-major bytes per cell, with one transform switched off by a temporary patch. A field without its predictor takes the generic path. A dash is no change. GT was a plane of symbols then; [genotype-bits.md](genotype-bits.md) has the figures of its bits.

| Without | cyvcf2 | hail | glow | gwasurvivr | 1000 Genomes | Generator: all | GT | GT:DS |
|---|---|---|---|---|---|---|---|---|
| Nothing | 2.567 | 2.869 | 1.716 | 0.0742 | 0.0130 | 1.968 | 0.0362 | 0.131 |
| PL from AD and GT | 3.099 | 4.076 | 2.571 | – | – | 2.942 | – | – |
| GQ from PL | 3.111 | 3.427 | 2.360 | – | – | 2.588 | – | – |
| DP from AD | 3.056 | 3.208 | 2.086 | – | – | 2.456 | – | – |
| ALT depth from GT | 2.657 | 2.980 | 1.913 | – | – | 2.012 | – | – |
| Depth along the genome | 2.781 | 2.919 | 1.803 | – | – | 2.082 | – | – |
| Marks for repeated and capped PL | 3.128 | – | – | – | – | – | – | – |
| Reuse of multi-allelic PL costs | – | 2.965 | – | – | – | 2.046 | – | – |
| GT linked to an earlier row | 2.589 | 2.873 | 1.734 | 0.0852 | 0.0163 | 1.972 | 0.0448 | 0.137 |
| GT frequency classes | 2.592 | 2.898 | 1.727 | 0.0839 | 0.0223 | 1.973 | 0.0404 | 0.136 |
| DS from GT | – | – | – | 0.1146 | – | – | – | 0.220 |
| GP from DS | – | – | – | 0.4265 | – | – | – | – |
| Decimal floats as integers | – | – | – | 0.1966 | – | – | – | 0.242 |

## PL ideas, estimated in NumPy

Bits for PL[2] of homozygous biallelic cells without error reads, as conditional entropy:

| | cyvcf2 | hail | glow | Generator | Taken |
|---|---|---|---|---|---|
| Site quality × depth | 9.67 | 6.63 | 7.03 | 7.69 | Yes |
| Also reads that only PL[1] reveals | 9.67 | 6.40 | 6.91 | 8.10 | No: small, and it makes PL[2] wait for PL[1] |
| That, with a noise class per site | 9.62 | 6.14 | 6.54 | 8.10 | The class |
| That, with a quality per sample (weight 1/8) | 9.52 | 6.42 | 6.96 | 7.65 | No: nothing on real files |
| That, or the preceding site's value if depth and PL[1] repeat | 6.79 | 6.27 | 6.99 | 8.12 | As a mark |
| That, or 15 × PL[1] | 7.17 | 6.40 | 6.93 | 8.10 | As a mark |

The last two come from gVCF reference blocks: in the cyvcf2 file 29% of such cells repeat and 34% are capped. The generator has neither, so only real data showed them.

## Unknown fields

One synthetic field per file, 2,400 sites × 256 samples; the sample-major chunk ÷ the BCF.

| Field | Dictionary per row | Format 1 | What changed |
|---|---|---|---|
| 5 scattered integers | 1.56 | 0.79 | Subtracting a center hid the categories; such a block is now opaque |
| GL with −0.00 | 1.21 | 0.54 | Negative zero made rows opaque; it now has a code |
| Composite strings | 1.14 | 0.49 | One dictionary per block; the index fell from 174 to 1.5 bytes per site |
| Random hexadecimal strings | 1.02 | 0.99 | Symbol 0 went to a character that occurs |
| Ratios with 6 digits | 0.98 | 0.46 | One dictionary per block |
| Phase sets | 0.96 | 0.94 | |
| Strand counts (4 integers) | 0.94 | 0.80 | A block's center is the median of its rows' |
| Random floats | 0.91 | 0.91 | |
| Poisson depths | 0.87 | 0.87 | |
| Random 20-bit integers | 0.79 | 0.79 | |
| FT | 0.38 | 0.31 | |

A batch of nothing but incompressible values still stores about 2.15 times its BCF; `--position-fields` is for that. A half-haploid chrX with all fields stored 0.59 times its BCF.

## Local alleles

No real file was available, so 4,962 generated sites were rewritten as GT:LAA:LAD:DP:GQ:LPL with just the called alleles. A reference call then has one LPL value.

| | Position-major bytes per cell | Stored ÷ BCF |
|---|---|---|
| Before | 1.506 | 1.31 |
| GQ from 3 times the depth where there is no second LPL | 1.174 | 1.04 |
| Also the lengths of LAD and LPL relative to the call | 0.800 | 0.73 |

Lengths had been counted from the end of the row's longest cell. That differs between sites, so they cost about 3 bits per cell.

## A read's cost

Rounding 3.01 per matching read, instead of 3.006, made the generator's chunks 0.8% larger and the cyvcf2 file's 0.2%.
