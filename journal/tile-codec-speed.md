# Speed of the tile codec

All figures are M cells/s on one Zen 5 hardware thread at 3.3 GHz, from `fidelis-codec` on generated batches of 256 samples. The machine had a load of 10 to 190 on 32 hardware threads, and repeats differed by up to 2 times. So no change could be timed alone; its share of a `perf` profile before it was made is given instead. The machine has no performance counters.

## Structure

A block is decoded as 16-bit planes, one vector pass per step. Each field's codec is written once against `PlaneCoder`, for both directions and both layouts. With several samples, a pass vectorizes across samples; with one, across sites. The sample-major layout only adds a transposition around the entropy stage.

Element-wise passes are plain loops that clang vectorizes for each target. Highway does the lane movement of the entropy stage, with intrinsics where version 1.0.3 has no operation.

## Roofline

Counting instructions by hand, a fused decoder of GT:AD:DP:GQ:PL needs about 480 vector operations per 32 cells. At 3 per cycle that is 5 cycles per cell, or 650 M cells/s. The codec takes 13 to 16 cycles on a busy machine. The entropy stage is about 40% of that, and writing BCF rows 7%; no other pass exceeds 5%.

## Result

Range of three runs, on a seed that was not used for tuning, six processes at a time at a load of 20 to 45. Encoding is `encode_tile_block` and `build_tile`: three encodings and two decodings of each cell.

| | Region | One sample | All samples, sample-major | Encode | Transpose |
|---|---|---|---|---|---|
| All fields, first version | 109 | 10.5 | 43 | 6.3 | 15 |
| All fields, AVX-512 | 208–260 | 46–51 | 105–158 | 10.0–10.6 | 22–30 |
| All fields, AVX2 | 113–121 | 37–40 | 80–88 | 7.0–8.2 | 10–19 |
| GT, first version | 1,660 | 65 | 580 | 36 | 107 |
| GT, AVX-512 | 2,760–2,980 | 157–159 | 1,060–1,160 | 129–146 | 253–327 |
| GT, AVX2 | 1,860–2,030 | 129–132 | 720–840 | 75–102 | 169–214 |
| GT:DS, AVX-512 | 816–886 | 140–154 | 480–700 | 48–57 | 94–120 |
| GT:DS, AVX2 | 523–579 | 117–129 | 408–487 | 28–34 | 59–70 |

On the same files, bcftools 1.16 converted 30 M cells/s with all fields and 490 M with GT to uncompressed BCF, and 3.1 M and 32 M to bgzipped BCF (one run each). The 1000 Genomes file, which is sparser than the generator, decodes a region at 6,800.

The aims were 250 for a region with all fields, 5,000 with GT, 50 for one sample and 25 for encoding. The first and third are reached only in the best run, and the other two are missed.

## What was found

| Finding | Share before | Change |
|---|---|---|
| `-march=x86-64-v2` tunes for split unaligned loads, also inside AVX-512 functions | Not isolated | `-mtune=generic` |
| Loads of site parameters inside a loop became gathers | 30% of region decoding | `for_each_cell` loads them and passes values |
| Planes of trailing sentinels for every field | 6% in their own passes, more in the entropy stage | A rule per block |
| A separate pass added predictions | 5% | The entropy stage adds them in place |
| Scalar Rice arrays | 4% of region, 11% of one-sample decoding | Set-bit positions by vector, low bits by `pdep` |
| Shape validation was not vectorized | 17% of one-sample decoding | Bit sets instead of conditions |
| A switch on type and length per cell | 21% of one-sample decoding | Rows of the usual shape are converted together, then copied |
| Rank lookup compiled to an unpredictable branch | 4% of AVX2 decoding | Lookup and selection in two loops |
| The search for linked rows compared whole rows | 3% of encoding | 2-bit signatures, eight candidates per `vpopcntq` |
| Page faults on 2 MiB planes | 27% of ingest's CPU was in the kernel | Scratch planes come from recycled huge pages |

Wrong guess: that 32 KiB planes make decoding bound by L2. Units of 4, 8, 16 and 32 Ki cells gave 89, 147, 157 and 168, so the fixed cost per unit matters more. Units stay at 16 Ki cells for the sake of lookups.

## Not tried

- The sample-major encoder works on 2 MiB planes and so runs from DRAM. Strips of 64 samples would need a first pass for the choices that all samples share.
- Intermediate blocks could be the position-major chunk itself if each carried its own model. That saves one of three encodings, and costs a model per block.
- Sparse GT could scatter its symbols straight into the output instead of passing through planes, for an estimated 1.4 times.
