# Ingest on many cores

## Problem

An ingest ran at 1.8 to 2.1 times `bcftools view -Ob` on 32 cores, and a cell cost 95 ns of CPU time on 8 cores but 167 on 32. [ingest-pipeline.md](ingest-pipeline.md) blamed memory bandwidth without evidence. Two threads sharing a core would look the same.

Copies of `fidelis-codec` on an idle 32-core Zen 3 machine told the two apart. M cells/s of the median copy, at ae8033d:

| Copies | 1 | 8 | 32 |
|---|---|---|---|
| Decoding a region, which stays in the L2 cache | 143 | 143 | 129 |
| Encoding and verifying a sample-major tile | 23.3 | 19.9 | 9.2 |

So it was memory. A sample-major block is 4,096 sites by 256 samples, its planes take about 35 MB per thread, and by a count of the passes a cell moved about 500 bytes to and from memory. At 150 M cells/s that is 75 GB/s.

## Roofline

CPU ns per cell with all fields. "Before" is a profile of 20,000 samples by 28,611 sites on that machine. The first two floors are the best times of today's code on one quiet Zen 5 thread; the others are estimates from the bytes.

| Stage | Before, 8 cores | Before, 32 cores | Floor |
|---|---|---|---|
| Inflating 5 bytes to 12.4 | 23 | 26 | 14, for 130 instructions |
| Encoding and verifying | 46 | 92 | 19, with AVX-512 |
| Three passes of XXH3 | 11 | 18 | About 3 |
| Kernel: reading, spilling, page faults, sockets | 8 | 18 | About 4 |
| Copies, parity, TLS | 7 | 13 | About 3 |

The floors add up to 43 ns. A full batch in 6 hours on 32 cores allows 58 with every core busy.

## Results

An idle 32-core Zen 3 machine with AVX2, which also ran the 24 machines on its one disk, at 2d351f3. Alternating ingests of 20,000 samples by 28,611 sites:

| | Seconds | CPU ns per cell | Peak GB |
|---|---|---|---|
| ae8033d | 4.33, 4.36, 4.43 | 167, 165, 168 | 4.1 to 4.4 |
| 2d351f3 | 5.80, 3.60, 3.52 | 174, 132, 132 | 3.7 to 3.9 |

The 5.80 was the machine's first run, with 38 s in the kernel instead of 8: the hypervisor supplies memory at its first touch. That remains, because two segments of 1 GB are still held. At 162 M cells/s a full batch takes 21 hours, so the 6 hours are still missed. With all 32 cores busy it would take 14.

The gain of 21% is less than the development machine promised, where a cell fell to 80 ns under load. No profile of the new code on 32 idle cores exists. Verification, which did not change, was about 35 of the codec's 92 ns, and the kernel still takes 14.

`bench/ingest_speed.py --cells 3e8 --repeats 2`, with `--peers plink2` for 20,000 samples; every ingest was compared with its input. This processor has no AVX-512, so the two levels are repeats.

| Batch | Interface | Seconds | Speed ÷ bcftools | CPU ns per cell | Cores busy |
|---|---|---|---|---|---|
| 20,000 × 14,291 | CLI | 2.15, 2.29, 2.14, 2.44 | 2.45, 2.21, 2.46, 2.08 | 143 | 18 |
| | Library | 2.35, 2.53, 2.61, 2.46 | 2.24, 2.01, 2.01, 2.06 | 145 | 17 |
| | bcftools | 5.26, 5.08 | | 446 | 25 |
| | plink2, which keeps only GT | 10.83, 10.47 | 0.49, 0.48 | 85 | 2.3 |
| 50 × 5,353,427 | CLI | 2.56, 2.71 | 2.28, 2.14 | 190 | 19 |
| 100,000 × 2,870 | CLI | 2.43, 2.00 | 2.04, 2.52 | 134 | 17 |
| 20,000 × 142 | CLI | 0.18 to 0.21 | 0.39 to 0.42 | 216 | 3 |
| | Library | 0.24 to 0.28 | 0.27 to 0.35 | 269 | 3 |
| | bcftools | 0.09, 0.08 | | 456 | 16 |

The library runs without the CLI's heap on huge pages, which is a setting of the whole process. The small batch keeps 3 cores busy: it connects, reserves its names, makes its stripes durable two at a time and commits, while bcftools writes to /dev/null. That was not optimized. In one run of 2,000 samples by 4,700 sites on the loaded development machine, bio2zarr had 0.13 and Savvy 0.53 times the speed of bcftools.

### Extreme shapes

`bench/storage_cost.py --samples 50,100000 --profiles all --cells 3e8` on the idle machine. Scans are whole `view -Ou` processes with warm caches.

| Batch | Stored ÷ BCF; ÷ one layout | Ingest | Region | Genome |
|---|---|---|---|---|
| 50 × 5,353,427 | 0.712; 2.132 | 2.9 s, 1,722 MiB | 0.02 s, 31 MiB | 0.15 s, 308 MiB |
| 100,000 × 2,870 | 0.874; 2.121 | 2.9 s, 5,495 MiB | 0.38 s, 964 MiB | 0.03 s, 24 MiB |

The wide batch holds its one segment, 3.6 GB, uncompressed, because the default limit allows that. Under a lower `--memory-limit` it spills.

## Strips of rows

| Option | Outcome |
|---|---|
| Strips of 64 samples | Not built: their planes still take 9 MB, and the block's parameters need all samples |
| Whole value planes, with only prediction and transposition fused | Not built: by the count of passes, 130 to 170 bytes per cell instead of the encoder's 230 |
| Strips of 64 rows, 16 Ki cells, whose symbols and contexts are transposed into whole planes with non-temporal stores | Chosen: about 55 bytes per cell |

A sample's stream holds whole planes, so the symbols have to wait in memory for the last strip. The choices that depend on the whole block (the rule for cell ends, the cap of GQ, PL's quality and marks) come from a survey. The history along the genome and the preceding row of PL pass from strip to strip. The bytes are the same: 76 generated tiles of 1 to 300 samples gave equal digests in both layouts with the old and the new library, and three of those digests are now a test.

Each change was timed on the development machine, a Zen 5 at a load of 230 to 450, whose memory was saturated by other processes. Old and new ran at the same time, with 5 to 8 threads each, on 253 of 5,060 samples. The figures are median CPU ns per cell to encode a segment, old and new, for each pair of runs.

| Change | By itself |
|---|---|
| Strips, with a survey of all rows beforehand | 33.2 → 30.5; 30.4 → 29.5 |
| Prefetching a strip ahead, the next sample's symbols and the rows to hash; bit writers without zero filling | 29.5 → 19.2 |
| One pass over the input: choices from 6% of the rows, and each strip hashed with its encoding | 23.3 → 21.4; 26.9 → 25.0 |
| Hashing a strip before it is loaded instead of after, and 16-bit comparisons for cell ends | Three runs each: 12.8, 19.0, 21.0 → 17.5, 18.8, 19.9; no proven gain |
| All of them | 26.8 to 36.2 → 16.7 to 23.7, in different runs |

Wrong guess: that less traffic would be enough. The first version gained almost nothing, because it read the input three times in slices of 256 to 1,500 bytes from distant records, with prefetches only 8 rows ahead.

If the survey of all rows disagrees with that of the first 6%, the block is coded a second time, which costs about as much as the old encoder. That happens with GQ that has no cap, or with a few irregular cells in a block. It was not measured on real data, because no public file at hand has a long enough tile.

Tiles of up to 2,048 sites fit their parameters site by site, and a tile without GT predicts from its first field; both still use whole planes.

### Verification

The decoder cannot work on strips of rows: where a sample's offsets begin depends on the contexts of all its rows. It decodes 64 samples at a time, and costs 9 ns on a quiet core and 14 to 18 under load.

| Dropped | Verification, old → new |
|---|---|
| Keeping the planes of all samples and hashing each row as it is converted, so that 13 MB of rows never go to memory | 13.7 → 15.6; 14.4 → 14.9. The planes that are no longer reused cost as much |
| Prefetching output rows 16 ahead instead of 4 | 18.9 → 18.9; 17.2 → 14.8; 16.6 → 18.2; 16.5 → 15.1 |

## Inflating

Inflating was then the largest stage. In such a BCF 70% of the tokens are literals and the rest short matches, at 2.4 bytes per token, so libdeflate mispredicts the kind of token and waits for one table lookup after another: about 17 cycles per token. ISA-L was 1.08 and 0.95 times as fast on two files.

BGZF blocks are independent, so one thread can decode several in turn, with the same steps for a literal and a match. Speed ÷ libdeflate 1.14, best of 5, on the loaded machine:

| Decoder | Generator, 20,000 samples | 50 samples | Glow | cyvcf2 | VCF text |
|---|---|---|---|---|---|
| One token per step, 4 streams, copies of 16 bytes | 1.28 | 1.33 | 1.14 | 0.89 | 0.53 |
| Two optional literals before it | 1.48 | 1.44 | 1.25 | 0.88 | 0.50 |
| The same with 2 streams | 1.24 | 1.27 | 1.10 | 0.84 | 0.48 |
| 3 streams, copies of 32 bytes | 1.45 | 1.54 | 1.31 | 1.01 | 1.49 |
| 4 streams, copies of 32 bytes, at a moment when 3 gave 1.18 and 1.28 (committed) | 1.30 | 1.28 | | | |

Wrong guess: 2.5 times, from 6 instructions per cycle. A step has 55 instructions for 2.2 tokens, and when the core's other thread is busy that count is the limit. Tables of 10 or 12 bits were slower than 11. Gathers over 16 streams were not built: by their count of micro-operations they would save about a tenth.

GT:DS, which compresses 36 times, ran at 0.56 of libdeflate, so blocks that compress 8 times or more stay with libdeflate. So does any block with a stored part, a fixed or incomplete code, or a wrong CRC, which leaves every error to the library.

**Removed again.** The decoder is in commit 82a3a53, and the figures under "Results" include it. At 1.3 times
libdeflate it saved about 6 of a cell's 132 ns. That does not pay for 550 lines that parse untrusted input
and repeat a library, so libdeflate inflates every block.

## Memory (T10)

Peak MB of the client with 2,000 samples, at 25,000 and 250,000 sites, on 20 cores of the loaded machine; one run each. The small batch varies from 525 to 610 MB between runs at a limit of 2G.

| Version | Limit 2G | Default limit |
|---|---|---|
| Before | 654 and 931 (1.42) | |
| Strips | 568 and 814 (1.43) | 1,129 and 1,575 (1.39) |
| One part per transfer in flight, 48 MiB in all instead of 128 | 603 and 813 (1.35) | 1,144 and 1,564 (1.37) |
| No further input while the tiles of a site group occupy every thread | 610 and 673 (1.10) | 1,074 and 1,538 (1.43) |
| Free large blocks no longer raise the peak | | 1,179 and 1,401 (1.19) |

Wrong guess, for the second time: the transfers. A count of the large blocks at the peak showed two full segments and all read-ahead, waiting behind the verification and its scratch memory. A batch with one site group never has that. With fewer tiles than threads the input still continues, because the threads would be idle otherwise.

`bench/ingest_memory.py --cells 5e8` on the idle 32-core machine did not confirm the 1.10. Peak MiB:

| `--memory-limit` | Client | Largest node |
|---|---|---|
| 0, the default | 1,561 and 1,767 (1.13) | 101 and 141 (1.39) |
| 2G | 616 and 838 (1.36) | 100 and 131 (1.32) |

So the client meets 1.2 at the default limit and misses it at 2G. What it adds there was not counted; only the larger batch writes stripes while it encodes. The nodes' tiles are 3 times as long in the larger batch, and a node keeps a transposition in memory up to `build_memory_bytes`.

## The final code with and without AVX-512

`ingest_speed --samples 20000 --cells 3e8 --repeats 3` at b6da7e9, without the inflater, on an idle 32-core Zen 5.
bcftools took 4.63, 4.77 and 4.79 s.

| Interface, in the order of each round | Seconds | CPU ns per cell | In the kernel |
|---|---|---|---|
| CLI, AVX-512 | 3.78, 2.74, 2.99 | 150 | 51% |
| CLI, AVX2 | 2.31, 2.52, 2.30 | 120 | 26% |
| Library, AVX-512 | 2.21, 2.10, 2.26 | 105 | 21% |
| Library, AVX2 | 2.60, 2.46, 2.50 | 130 | 29% |

The first row has the least user time, 74 ns against 89 with AVX2. Its kernel time probably comes from following
bcftools, during whose run the hypervisor reclaims the free memory; another order was not tried. The library's
130 M cells/s make a full batch 26 hours.

## The serial read, the pause and the spill files

A profile by thread showed the serial input thread to be the one that reads the compressed file: its
time went to the kernel's copy and to zeroing fresh pages. Three changes followed, each built alone on
ab844c0. The input was 10,000 samples by 75,963 sites with `--extent-size 32K`, which gives 5 site
groups of 40 tiles. A 32-core EPYC guest also ran the 23 machines, with maintenance paused. Each of
three rounds had a random order, and every variant stored the same number of sample-major bytes.

| Change | Seconds | CPU seconds | Peak MiB | Spilled MiB |
|---|---|---|---|---|
| None | 7.39, 7.36, 7.14 | 105, 105, 104 | 2,934 to 3,018 | 2,724 to 2,834 |
| A regular BGZF file is read by the pool, 1 MiB per task | 8.23, 7.29, 7.04 | 115, 104, 104 | 2,891 to 2,990 | 2,747 to 2,831 |
| Input continues while a site group is verified | 7.62, 7.24, 6.81 | 105, 106, 105 | 2,925 to 2,970 | 2,707 to 2,791 |
| Chunks stay in memory up to an eighth of the limit, instead of 64 MiB | 7.78, 7.01, 6.90 | 102, 103, 102 | 3,391 to 3,412 | 0 |
| All three (committed) | 7.94, 6.49, 6.40 | 116, 103, 99 | 3,354 to 3,493 | 0 |

Together they cut the median by 12%, but every variant lost the first round, in which the unchanged
program ran last. No change has a proven gain in time by itself: the runs are short, and the guest's
CPUs waited for the host about half as long as they ran. Only the spill traffic is certain. A site
group at the full extent size is about 20 GB, so a full batch still spills most of its chunks. Half
of the cores remained idle; the next section has the causes.

Peak memory now grows with the batch until the chunks reach their share. With 5,000 samples by 18,920
sites, it went from 630 to 642 MiB at a limit of 1G, and from 1,048 to 1,066 MiB at 2G; one run each.

## Why half of the cores were idle

Wrong guess, in all of the above: that the idle cores were a property of the steady state. Every run
had lasted 2 to 8 s. With 6.1 G cells the unchanged code keeps 23 to 26 of 32 cores busy.

| Cause | Evidence | Outcome |
|---|---|---|
| The first touch of memory | In a run of 0.5 G cells, clearing pages was 28% of the CPU time: 2,130 distinct huge pages at about 6 ms each. In the long runs the kernel takes 5 ns a cell, and 14 in a machine's first run | A cost per process, not per cell |
| The first segment and the last site group | Nothing is encoded until 4,096 sites are read, and nothing is read while the last group is verified and written | A cost per process |
| Barriers in reading | See below | Removed |
| A serial thread that is saturated | CPU ns per cell under load: the thread that read the file 1.9, the one that decoded 1.1, the main thread 0.65. A cell has 3.5 to 4 ns of wall time | None was |

No idle machine was at hand for the third, so an ingest with 32 threads was confined to 8 cores, and its
runnable threads were counted every 10 ms. Weighted by CPU time, there were 15 to 20 while it only read,
and 26 to 32 while it encoded. Each 32 MB of input passed a `run_parallel` for the file and another for
decoding, each with a thread of its own and a queue of one. Inflating 32 MB takes 32 cores only 2 ms.

Now the file's pieces, the decoding and the records each pass a `TaskWindow`, and the two extra threads and
barriers are gone. One pool replaces the three for reading, encoding and parity: reading and parity go first,
then tiles, then segments. The reader takes 0.3 ns a cell and the main thread 0.5, and the weighted count of
runnable threads rose from 20.3 to 23.0 over a whole short run.

| Not built | Why |
|---|---|
| Two pools, with the encoder's at a lower priority | It would also yield to other users' processes |
| Finding BGZF blocks by reading only their headers | A read per 25 KB defeats read-ahead, and is slow on a network file system |
| Reading on the main thread | With 50 samples the work per record is serial, and needs both threads |

20,000 samples by 305,248 sites, 30.8 GB of BCF, on an idle 32-core Zen 3 machine with AVX2 that also ran the 23
machines. Input and chunks were on a RAM disk, and maintenance was paused. The versions alternated, and both stored
12,436,770,031 sample-major bytes. bcftools converted the first 7.5% of the file after each new run.

| | Seconds | M cells/s | Cores busy | CPU ns per cell | ÷ bcftools |
|---|---|---|---|---|---|
| Before (0ab0300) | 31.1, 26.3, 28.7 | 196, 232, 213 | 23.4, 26.2, 26.1 | 119, 113, 123 | 2.9, 3.5, 3.2 |
| After (a11948f); the third under `perf` | 25.1, 26.1, 27.2 | 243, 234, 224 | 27.4, 27.4, 26.5 | 113, 117, 118 | 3.5, 3.5, 3.4 |
| After, on 8 of the cores | 55.9 | 109 | 7.9 | 72 | 5.0 |
| bcftools on 32 cores; on 8 | 6.6, 6.9, 6.9; 21.0 | 69, 66, 66; 22 | 28; 7.8 | 415; 358 | 1 |

The median gains 9%, but the ranges overlap, and the windows and the single pool were not timed apart. A minute on
32 cores would need 75 GB of input, which did not fit beside the chunks. The limit is now the CPU time per cell, which
grows from 72 to 115 ns once all 32 virtual cores work. Of that, inflating is 18%, `encode_plane` 8%, and writing the
rows for verification 7%.

A memory limit that allows fewer threads than `--threads` now also limits reading.

### Spilling

A full site group is 20 GB, and an eighth of the default limit held 8. The limit reserves half for the threads, of which 32
use 3 GB, so chunks now also get half of the rest: 22 GiB. Only half, because encoded segments and tiles come from
different allocators, and each keeps its peak. No full site group was run. With 20,000 samples by 26,701 sites under load:

| Limit, threads | Peak MiB, before | After | Spilled GB, before | After |
|---|---|---|---|---|
| 1G, 8 | 744, 710 | 976, 967, 815, 806 | 7.7 | 7.8 |
| 1G, 2 | | 904 | | |
| 2G, 3 | 1,352 | 1,655 | 6.4 | 5.8 |

The peak is reached while tiles are verified and stripes written. Reading the input into recycled blocks did not lower it.

### Text

`summarize_sample_columns` branched on each character. It now makes bit masks of 64 characters and loops over the
ends of fields. In profiles under load it fell from 0.43 to 0.19 of the time of htslib's `vcf_parse_format`, and is 8% of
an ingest. Three whole ingests each, at a load of 250, showed no difference: 10.0 to 10.4 s of user time before, and 10.4 to
10.9 after. htslib is half of the time.

## A run of over a minute

`runner ingest-speed --batches 1 --samples 64 --sites 20000 --users 1 --disk-rate 0 --ingest-cores 8 --part-genes 96 --peer-genes 6 --repeats 2`
at c553315: 7.3 G cells of 20,000 samples on 8 cores, with input and chunks on a RAM disk. The CI build ran beside it, at a load of about 25.

| Seconds | M cells/s | Cores busy; bcftools' | CPU ns per cell; bcftools' | ÷ bcftools |
|---|---|---|---|---|
| 66.7 | 110 | 7.8; 7.3 | 71; 391 | 5.9 |
| 73.0 | 100 | 7.2; 4.6 | 72; 398 | 8.6 |

The load took more cores from bcftools, so both ratios are too high. The ratio of the CPU times is 5.5 in both runs, and the idle machine above gave 5.0.
