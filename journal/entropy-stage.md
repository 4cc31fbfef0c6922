# Entropy stage of the tile codec

## Problem

A cell with GT:AD:DP:GQ:PL has about three dense residuals and five that are nearly always 0. At 250 M cells/s, a 3.3 GHz core has 13 cycles for all of them and for prediction. The same code has to serve a position-major unit of 16,384 cells and a sample-major stream that may hold 17 cells, so it can have no fixed cost per stream. It has to re-encode byte for byte for good.

## Options

| Option | Outcome |
|---|---|
| zstd on byte planes | Measured below: 2.4 times the bound on sparse planes, no contexts, and its bytes change between versions |
| Interleaved rANS | Not built. The prototype behind the design reached the bound at 0.85 G symbols/s, which leaves nothing of the budget, and 32 states cost more than a short stream's cells |
| Rice code with one bit mask per unary level | Not built. That prototype needed 1.02 bits at 98% zeros, and its loop count varies with the data |
| Classes in unary and offsets in binary, stored apart, with gap lists for sparse contexts | Chosen |

Storing all classes before all offsets removes the dependency of one code's position on the previous code. Classes are differences of set-bit positions (`vpcompressb`), and offsets are a prefix sum and two `vpermw`. Seven fitted widths per context follow any unimodal distribution to about 0.1 bit.

## Measurements

`fidelis-entropy`: geometric symbols, planes of 16,384, best of 40 rounds, Zen 5 at 3.3 GHz. The machine had a load of 35 to 80 on 32 hardware threads, so speeds are lower bounds.

| Bits per symbol, G symbols/s | 98% zeros | 60% zeros | 15% zeros |
|---|---|---|---|
| Order-0 bound | 0.145 | 1.621 | 4.068 |
| zstd -1 | 0.346, 1.73 | 2.360, 0.71 | 4.172, 1.99 |
| Classes, AVX-512 | 0.170, 10.06 | 1.676, 4.38 | 4.123, 4.16 |
| Classes, AVX2 | 3.86 | 1.63 | 1.45 |
| Classes, baseline | 1.12 | 1.22 | 0.31 |

With classes of up to 7 bits decoded in byte lanes, one run at a load of 83 gave 8.95, 5.52 and 5.23 G symbols/s with AVX-512, and 6.18, 1.51 and 1.43 with AVX2, at the same sizes. [tile-codec-speed.md](tile-codec-speed.md) has each change's gain. GT has its own codes ([genotype-bits.md](genotype-bits.md)); the second table predates them.

A non-zero symbol in a sparse context costs at least 1 bit for its class, even when it is nearly always 1: that is most of the 17% over the bound at 98% zeros. The fitter first chose between sparse and dense by estimated size alone, and at 60% zeros took a gap list: 1.700 bits at 1.75 G symbols/s. A gap now has to save a quarter of a bit. A test first claimed 5% over the bound plus that bit, and failed at 99.9% zeros (6%), where the best Rice parameter, 9, is not among the seven levels. The test now states 7%.

Position-major bytes per cell with one part switched off:

| | cyvcf2 | hail | glow | gwasurvivr | 1000 Genomes | Generator, all fields |
|---|---|---|---|---|---|---|
| Format 1 | 2.567 | 2.869 | 1.716 | 0.0742 | 0.0130 | 1.968 |
| No gap lists | 3.161 | 3.684 | 2.589 | 0.5793 | 0.0406 | 2.553 |
| No ranks | 2.626 | 2.875 | 1.719 | 0.0757 | 0.0130 | 2.231 |

Ranks matter for PL[1], whose residuals are multiples of 3. The generator's are more regular than real ones, so it flatters them.
