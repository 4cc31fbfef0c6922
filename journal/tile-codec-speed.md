# Speed of the tile codec

All figures are M cells/s on one Zen 5 hardware thread at 3.3 GHz, from `fidelis-codec` on generated batches of 256 samples. The machine had a load of 10 to 190 on 32 hardware threads, and repeats differed by up to 2 times. So in the first pass no change was timed alone; its share of a `perf` profile before it was made is given instead. The machine has no performance counters.

## Structure

A block is decoded as 16-bit planes, one vector pass per step. Each field's codec is written once against `PlaneCoder`, for both directions and both layouts. With several samples, a pass vectorizes across samples; with one, across sites. The sample-major layout only adds a transposition around the entropy stage.

GT is decoded as rows of bits instead ([genotype-bits.md](genotype-bits.md)). The entropy stage and the predictors across fields are written in Highway, with intrinsics where version 1.0.3 has no operation. The other passes are plain loops that clang vectorizes for each target. The first two passes below predate GT's bits and the Highway predictors.

## Roofline

Counting instructions by hand, a fused decoder of GT:AD:DP:GQ:PL needs about 480 vector operations per 32 cells. At 3 per cycle that is 5 cycles per cell, or 650 M cells/s. The codec takes 13 to 16 cycles on a busy machine. The entropy stage is about 40% of that, and writing BCF rows 7%; no other pass exceeds 5%.

## First result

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

## Second pass, with the format fixed

No stored byte changed. The load was 30 to 100, and one binary varied by up to 1.7 times between cores. So the old and the new binary were pinned to the same core, where the scheduler alternates them, and timed by CPU time. Each list has the ratios of new to old speed on three cores; differences of 2% are noise. Data has all fields and 256 samples, and the level is AVX-512, unless stated.

A call-graph profile of encoding gave 46% to the two chunk writers, 23% to the intermediate blocks, 14% to verification and 8% to decoding those blocks. Across these, 13% was in the kernel, for page faults.

| Kept | Measure | Ratios |
|---|---|---|
| Streams in slabs, framed once; ingest hashes the position-major chunk without building it | Encode | 1.08, 1.07, 1.10 |
| | Transpose | 1.18, 1.14, 1.12 |
| Bit cursor by the byte, two masked words per write (no proven gain) | Encode | 1.02, 0.99, 1.01 |
| | Transpose | 0.93, 1.02, 1.08 |
| Planes transposed with full vectors and prefetching | Encode | 0.99, 1.02, 1.08 |
| | Transpose | 1.02, 1.06, 1.02 |
| The rule for cell ends without a reduction per row | Encode | 0.99, 1.00, 1.00 |
| | Transpose | 1.09, 0.99, 1.11 |
| One checksum pass for a record that four fields share | Transpose | 1.02, 1.05, 1.00 |
| Histogram bins by vector | Encode | 1.01, 1.01, 1.01 |
| | Encode, real file of 735 sites | 1.08, 1.08, 1.05 |
| Ranks by shuffles | Region, AVX2 | 1.04, 1.02, 1.02 |
| GT rows scatter their gap lists, without context planes or bitmaps | GT region | 1.57, 1.42, 1.41 |
| | GT region, AVX2 | 1.54, 1.71, 1.80 |
| Prefix sums of gaps by vector | GT region | 1.05, 1.02, 1.05 |
| A constant blend in the loop of one sample | One sample | 1.06, 1.03, 1.08 |

| Dropped | Measure | Ratios |
|---|---|---|
| Offsets by shuffles and multiplications instead of `pdep` | Region, AVX2 | 0.96, 0.97, 0.97 |
| Class tables as sums of steps instead of a tree of blends | Region, AVX2 | 0.99, 1.02, 1.01 |
| Whole-vector stores in lane expansion | Region, AVX2 | 0.99, 1.01, 0.99 |
| No branch for full groups | Region, AVX2 | 0.97, 0.99, 1.00 |
| Loops of 16 lanes instead of 32 | Region, AVX2 | 0.97, 0.94, 0.97 |
| A constant blend per row of many samples | Region, AVX2 | 0.97, 1.00, 0.95 |
| A vector converter for cells of 6 values | Region | 1.01, 1.00, 1.04 |
| | One sample | 0.93, 0.95, 0.98 |
| One sample's cells stored without branches, other shapes afterwards | One sample | 1.02, 0.90, 0.91 |

Wrong guesses: that store forwarding and mispredicted branches held AVX2 back, and that mispredictions made one sample's rows slow. AVX2 has half the lanes and reaches about half the speed of AVX-512, so it needs fewer operations, not fewer stalls. Zen 1 and 2 run `pdep` in microcode, so the first dropped change may gain there; no such CPU was available.

A `ScratchScope` that the caller holds across `decode_cells` calls of one unit each gave 1.14, 1.15 and 1.13 for a GT region, 1.03, 1.04 and 1.05 for an AVX2 region, and 1.06, 1.06 and 1.05 for one sample. The benchmark holds none.

Before and after, as ranges of three pairs, on a new seed except for 64 samples, at a load of 40 to 100. These are lower than the first result, because of that load and the shared core. "After" also includes the change that lets `build_tile` use idle threads, run on one.

| | Region | One sample | Encode | Transpose |
|---|---|---|---|---|
| All fields, AVX-512 | 145–189 → 165–197 | 37–39 → 40–45 | 6.4–7.2 → 6.5–7.8 | 16 → 21–23 |
| All fields, AVX2 | 56–96 → 64–102 | 24–29 → 23–33 | 4.7–4.8 → 5.0–5.3 | 9.5–10.4 → 10.9–12.3 |
| All fields, 64 samples | 180–183 → 181–187 | 34–36 → 36–39 | 6.1–7.8 → 6.7–8.3 | 14–22 → 17–24 |
| GT, AVX-512 | 2,240–2,350 → 3,430–3,560 | 130–133 → 136–138 | 110–119 → 120–131 | 225–248 → 243–270 |
| GT, AVX2 | 1,480–1,520 → 2,430–2,730 | 104–113 → 94–119 | 52–72 → 54–76 | 117–138 → 125–146 |

The aims of 5,000 for a GT region and 25 for encoding are still missed. In encoding, the entropy stage takes 14% to encode and 6% to decode, and no other function exceeds 5%. A large gain has to remove one of the five passes.

## Third pass, with the format open

A whole scan needs about 350 from the codec with all fields. The method is that of the second pass, at a load of 40 to 110, on a 3.5 GHz core.

The hand-counted roofline assumed 3 vector operations per cycle. A microbenchmark gave 4 for additions, but 2 for every shuffle, shift and comparison, and 1 for `kmov`, compression and expansion. About 900 operations per 64 cells at 2 to 2.5 per cycle put the roofline of this format at 500 to 620.

| Change | Measure | By itself |
|---|---|---|
| Classes of up to 7 bits decode in byte lanes, with 2 table lookups instead of 3 (against the fallback, which has 4) | Region | 1.27, 1.10, 1.09 |
| | Region, AVX2 | 1.36, 1.28, 1.45 |
| A thread keeps up to 3 MiB of scratch memory between calls | Region | 1.09, 1.08, 1.06 |
| | GT of that region | 1.15, 1.15, 1.15 |
| A mostly coded plane expands its classes and decodes in one pass, three vectors in flight | Region | 1.11, 1.13, 1.03 |
| The same with AVX2, expanding by a prefix sum (dropped) | Region, AVX2 | 0.97, 0.92, 1.00 |
| Merge masking for `vpexpandw` and `vpcompressb`: zero masking waits for the destination register on Zen 4 and 5 | Region | 1.08, 0.99, 1.05 |
| Predictors in Highway, and the three PL in one pass | Share of a region profile | 25% → 22% of a shorter total; not timed alone |
| The depth history is updated with masks. Its conditions had become masked stores, which clang scalarized for AVX2 | Share of an AVX2 region profile | 8.6% → 2.7% |
| Prefetching of output rows and of stream starts, and inlined index varints | Client CPU of a region scan of 8,192 samples | 1.04, 1.06, 1.04 |
| The last vector of an output row overlaps the one before it | Tiles whose width is no multiple of 32 | Not timed; it removes a scalar loop of up to 31 cells |
| Opaque rows find their exceptions by vector | Region, cyvcf2 file | 1.13, 1.19, 1.12 |
| Cells of 4 or more values are interleaved four planes at a time | Region, Hail file | 1.06, 1.03, 1.08; no gain with AVX2 |
| Fewer passes over a sample-major block: values, ends and rules by strips of 4,096 cells; predictors subtract; predictions are added while transposing | Encode, 24 processes at once | 1.07, 1.07, 1.04 |
| The same with transposed strips of 32 samples instead of 64 (dropped) | Encode, 24 processes at once | 1.01, 0.95, 1.09 |
| Ranks are limited to symbols below 32 unless all 256 save 3% | Size | 0.3% larger on generated data, equal on the real files |

Units of 8, 16 and 32 Ki cells gave 324–332, 350–356 and 347–351, so they stay at 16 Ki.

Before and after the whole pass, as ranges of three pairs on seed 2027, which was not used for tuning, at a load of 75 to 90. Encoding also gained from ingest's single pass ([ingest-pipeline.md](ingest-pipeline.md)). With the tuning seed, the region reached 357–385 and 185–207 on less loaded cores, against 234–249 and 116–130.

| | AVX-512 | AVX2 |
|---|---|---|
| Region, all fields | 150–193 → 319–350 | 94–114 → 142–175 |
| Its GT | 2,040–2,610 → 9,600–9,950 | 1,590–2,270 → 5,640–6,910 |
| Its GT as ALT counts | 9,440–11,140 | 7,970–8,070 |
| Region, GT-only tile | 3,930–5,300 → 10,780–14,110 | 3,430–3,930 → 6,990–8,430 |
| The same as ALT counts | 11,450–18,610 | 12,690–13,200 |
| Region, GT:DS | 644–749 → 1,008–1,149 | 503–620 → 780–948 |
| One sample, all fields | 32–47 → 36–44 | 33–36 → 25–37 |
| One sample, GT-only tile | 121–187 → 150–224 | 147–155 → 183–190 |
| Encode, all fields | 5.8–6.8 → 16–19 | |
| Transpose, all fields | 18–19 → 21–26 | |
| Encode, GT | 142–158 → 507–665 | |
| Transpose, GT | 289–410 → 471–535 | |

The Hail file decodes a region at 97–153 (69–101 before) and the cyvcf2 file at 146–152 (101–106). They have many multi-allelic sites and strings, and their 100 and 189 samples do not fill their vectors.

What remains with all fields is the entropy stage (39% with AVX-512, 48% with AVX2), PL's prediction (15%) and writing rows (13%). AVX2 parses unary classes with one overlapping store per input byte, and looks up each table with 8 shuffles. One sample did not gain: checking a shape and following a row pointer for each field of each cell is 30% of its time, and the serial depth recurrence 13%.

Wrong guess: that halving the instructions would double the speed. It gave 1.5 times, because the loops are bound by shuffle ports and by latency.

A defect: Highway's `FirstN` compares its count as a signed byte below AVX-512, so a count of 128 selected nothing, and PL's parameters were fitted differently there. The cells were right, but a chunk could not be rebuilt on another CPU. The cross-level tests stopped at 70 samples; they now have 130 and 300.

The sample-major encoder has worked on strips of rows since; see [ingest-speed.md](ingest-speed.md).

## Not tried

- Coding only the two PL that are not the call's would remove one plane, for an estimated 7%.
- Four class shapes per model, scaled per context, would shorten AVX2's lookups, for an estimated 7% there.
