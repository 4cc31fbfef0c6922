# Against the peers (T3 and T1b)

## Problem

T3 was 1.03, 0.12 and 0.27 of the best peer and T1b 1.82 and 0.11, on inputs so small that start-up
decided them. The library's figure also included the driver's checksum, which no peer computed.

## What the benchmarks now do

- A region is 20,000 samples by 3,800 sites, and a genome has 2.7 M rows.
- Answers are checked in a run of their own, and the timed runs compute no checksum.
- The nodes cache what is read, as the kernel does for the peers' files.
- pgenlib keeps its reader and one buffer of 512 KiB. The library returns ALT counts too, and decodes
  all site columns, which pgenlib does not.
- `--profile gt` gives the store the same GT-only input that the peers have.

[scan-memory.md](scan-memory.md), [output-path.md](output-path.md) and [site-chunk.md](site-chunk.md)
have the changes to the client.

## Where a gene's latency goes

An idle 32-core AMD Zen 3 machine, commit 2fafcb1, 3 batches of 4,096 samples, 47 M cells, 92 MB read. Medians
of 5, in ms, from the quietest of 3 runs; the host delayed the noisiest to twice these.

| `view -Ou` | Process | First block | Scan | Decoding, all threads | User CPU | System CPU |
|---|---|---|---|---|---|---|
| Gene, 32 threads | 142 | 55 | 111 | 1,662 | 837 | 216 |
| 16 threads | 149 | 63 | 126 | 964 | 805 | 123 |
| 1 thread | 585 | 106 | 569 | 447 | 558 | 60 |
| 32 threads, a limit of 256M | 164 | 43 | 134 | 1,352 | 862 | 245 |
| Gene, GT | 57 | 24 | 39 | 366 | 86 | 82 |
| One sample, 7,600 rows | 29 | 14 | 14 | 4 | 11 | 18 |

The roofline is the CPU time on 32 cores, 33 ms, after about 20 ms of start-up and planning. The
first window, half of the gene, arrives before anything is decoded; smaller windows brought the first
block forward and gained nothing in total. Workers then waited for half of their decoding time, which
larger blocks have since reduced. Starting and ending the process take 15 to 30 ms.

## Intermediate figures

The same kind of machine, commit 6f63c4d; three runs, as ratios to the best peer.

| Scan | `view` | Library |
|---|---|---|
| Region, all fields | 1.58, 1.41, 1.54 | 1.59, 1.65, 1.63 |
| Region, GT | 0.21, 0.21, 0.28 | 0.57, 0.62, 0.84 |
| Region of a GT-only batch | 0.67, 0.59, 0.52 | 1.28, 1.10, 1.23 |
| Genome, all fields | 1.67, 1.56, 1.47 | 2.35, 2.11, 2.04 |
| Genome, GT | 1.82, 1.68, 1.58 | 2.53, 2.59, 2.62 |
| T1b, region | 1.02, 1.01, 1.00 | |
| T1b, genome | 0.039, 0.033, 0.033 | |

On the loaded development machine, a Zen 5, the all-field region had given 1.8 to 2.1 and 2.5 to 2.7.
Wrong guess: since the AVX2 rows were as fast as the AVX-512 rows, I took the scan for memory-bound.
The idle machine has no AVX-512, so both rows ran AVX2.

## Final figures, AVX2

An idle 32-core AMD Zen 3 virtual machine, commit f78ff2c. Each cell has three runs.

### T3

`decode_speed.py --peers pgenlib --repeats 1`, in M cells per core-second with the nodes' CPU. Each run
measured `view` and the library twice; this is the first measurement, and the second was within 22%.
Savvy, zarr-python and plink2 were slower than bcftools in a small run, and were left out. Ratios are
medians of the runs' ratios.

| Scan, and options | `view` | Library | bcftools | pgenlib | Ratios | Target |
|---|---|---|---|---|---|---|
| Region, all fields | 73.5, 74.5, 74.5 | 75.3, 76.6, 78.9 | 43.3, 44.7, 44.0 | | 1.69, 1.74 | 4 |
| Region, GT | 956, 906, 856 | 2,710, 2,763, 2,452 | 1,089, 1,149, 1,052 | 4,090, 4,105, 3,992 | 0.22, 0.66 | 2 |
| GT-only batch: `--profile gt --sites 40000 --genes 2` | 2,760, 2,718, 2,699 | 5,358, 5,713, 4,402 | 950, 856, 878 | 4,358, 4,305, 3,850 | 0.63, 1.23 | 2 |
| Genome, all fields: `--scan genome` | 4.0, 4.2, 4.1 | 5.9, 5.7, 5.7 | 2.6, 2.5, 2.6 | | 1.6, 2.3 | 2 |
| Genome, GT | 5.8, 5.7, 5.1 | 8.2, 8.3, 7.7 | 3.1, 3.0, 3.1 | | 1.9, 2.6 | 2 |
| Small region, all fields: `--samples 2000` | 53.4, 52.1, 40.5 | 69.1, 76.8, 71.6 | 35.1, 37.5, 34.6 | | 1.39, 2.05 | 4 |
| Small region, GT | 145, 168, 150 | 1,164, 1,337, 1,092 | 493, 666, 437 | 3,305, 3,341, 3,302 | 0.05, 0.35 | 2 |
| Small genome, all fields: `--scan genome --sites 100000` | 1.2, 1.3, 1.5 | 4.2, 4.4, 4.4 | 1.6, 1.6, 2.3 | | 0.75, 2.6 | 2 |
| Small genome, GT | 1.3, 1.5, 1.5 | 5.5, 5.7, 5.6 | 2.0, 1.9, 2.0 | | 0.75, 2.8 | 2 |

Only the library's genome scans meet the target. Four times bcftools is 5.7 ns per cell, and the
scan takes 13; decoding alone took 9.5 on this machine. A `view` of a region's GT is mostly the
process's start and its connections.

### T1b

`peer_latency.py --machines 12 --batches 3 --samples 4096 --sites 48000 --no-vcztools
--region-queries 30 --genome-queries 3`. With so few queries, p99 is the maximum.

| Scan | p99, ms | bcftools, ms | Ratio | Target |
|---|---|---|---|---|
| Region | 170, 149, 152 | 185, 152, 147 | 0.92, 0.98, 1.04 | 0.5 |
| Genome | 49, 32, 37 | 1,324, 1,141, 1,251 | 0.037, 0.028, 0.030 | 0.02 |

bcftools reads the three batches in parallel, with 6 threads each, and does not merge them. Its
genome time grows with the batch's cells, while ours is mostly start-up at 45,000 rows.

### T2b and T6

`single_scan.py --batches 1`, with `--samples 1024 --sites 1000000 --genes 6 --queries 5` for regions
and `--samples 64 --sites 16000000 --genes 90 --queries 3` for the genome. The target is 0.8.

| Scan | Useful MB/s | Lowest limit, MB/s | Ratio |
|---|---|---|---|
| Region, all fields | 1,490, 1,366, 1,423 | Disk: 2,613, 2,867, 2,707 | 0.57, 0.48, 0.53 |
| Region, GT | 206, 219, 208 | Decoding: 1,364, 1,355, 1,705 | 0.15, 0.16, 0.12 |
| Genome, all fields | 348, 382, 378 | Decoding: 1,240, 1,126, 1,251 | 0.28, 0.34, 0.30 |

`ingest_speed.py --cells 3e8 --repeats 2 --samples 20000` gave 1.96, 2.00; 1.99, 2.10; and 1.97, 1.81
times the speed of `bcftools view -Ob`, against a target of 2. An ingest took 2.25 to 2.59 s, 159 to
171 ns of CPU per cell, and 4.3 to 4.6 GB.

## Final figures, AVX-512

The development machine, a 32-core Zen 5, with nothing else running; the same code, and stores on a
RAM disk. Medians of 3, in M cells per core-second, with the ratio to the best peer. The AVX2 columns
are ratios.

| Scan | `view` | Library | Best peer | `view`, AVX2 | Library, AVX2 |
|---|---|---|---|---|---|
| Region, all fields | 104 (70 to 113); 2.61 | 112 (99 to 124); 2.80 | bcftools 39.8 | 1.75 | 1.75 |
| Region, GT | 587 (322 to 666); 0.17 | 3,220 (3,121 to 3,484); 0.95 | pgenlib 3,391 | 0.22 | 0.76 |
| GT-only batch | 1,323 (1,271 to 2,579); 0.40 | 7,237 (6,513 to 7,375); 2.17 | pgenlib 3,338 | 0.70 | 1.69 |
| Genome, all fields | 4.1 (3.7 to 4.8); 1.80 | 5.8 (5.7 to 6.3); 2.52 | bcftools 2.3 | 2.11 | 2.59 |
| Genome, GT | 4.3 (3.8 to 4.8); 1.50 | 7.2 (7.2 to 7.8); 2.48 | bcftools 2.9 | 1.72 | 2.56 |
| Small region, all fields | 57 (53 to 57); 1.98 | 109 (104 to 131); 3.79 | bcftools 28.6 | 1.40 | 2.46 |
| Small region, GT | 104 (69 to 105); 0.04 | 1,082 (980 to 1,155); 0.47 | pgenlib 2,310 | 0.04 | 0.44 |
| Small genome, all fields | 1.0 (0.8 to 1.0); 0.51 | 4.1 (4.0 to 4.2); 2.12 | bcftools 1.9 | 0.49 | 2.03 |
| Small genome, GT | 0.9 (0.8 to 1.1); 0.38 | 5.3 (5.1 to 5.8); 2.30 | bcftools 2.3 | 0.41 | 2.22 |

`view` is often slower with AVX-512 than with AVX2. It is the first reader of each round, so it
probably pays for memory that the host has taken back; that was not checked.

T1b, one run: regions 119 ms against 143, a ratio of 0.84; genomes 47 ms against 1,218, or 0.039.

## After the work on start-up and the control thread

[start-up.md](start-up.md), [single-scan.md](single-scan.md) and [scan-memory.md](scan-memory.md) have the changes. `peer_latency` with the options above:

| Code and machine | Region: p50, p99 in ms; ratio | Genome: p99 in ms; ratio |
|---|---|---|
| 9cb8b24, the idle Zen 3 | 143, 160; 1.02 | 42; 0.034 |
| 1989642, with only the start-up changes, the same machine | 137, 152; 0.97 | 30; 0.023 |
| All changes; the development machine at a load of 300, 20 cores at real-time priority, 10 regions; three runs | 78, 120; 0.90. 92, 159; 1.08. 148, 196; 1.12 | 30, 46, 51; 0.025, 0.023, 0.022 |

Both targets are still missed. A gene touches about 240 MB of new memory, and on the development
machine a huge page that the host has taken back costs 9 ms, which decides the slowest runs.

T3 did not change beyond the noise, except for the start-up of short scans: one thread of `view` took
608 ms of CPU for a region with all fields, against 622, and 65 for its GT, against 78.

| Scan, one thread | Where the CPU time goes |
|---|---|
| Region, GT, library | Storing the counts 26%, because a segment of 5 MB does not fit the core's cache; the entropy stage 25%; set-up per tile and unit 14%; the control thread 12%; the transport 12% |
| Region, GT, `view` | Start-up and handshakes are about 20 ms, as much as pgenlib's whole read |
| Genome, `view` | The BCF writer 27%, the kernel 14%, most of it waking three threads per block; the rest is site columns and cells |

Keeping a GT unit as bits, and expanding it into blocks that fit the cache, would by this profile take
the library to about 1.3 times pgenlib. It was not built.

## Final figures after that work

Commit 51ae2d8 on a 32-core Zen 3 virtual machine that ran nothing else, with the commands of "Final
figures, AVX2". Its host was busy during T1b and T2b: the virtual CPUs waited 20 to 60 s in total in each series,
against under 1 s in the earlier T1b runs. The old code did not run beside it.

| T1b, three runs | p50, ms | p99, ms | bcftools' p99, ms | Ratio | Target |
|---|---|---|---|---|---|
| Region | 114, 111, 122 | 132, 121, 133 | 196, 168, 225 | 0.67, 0.72, 0.59 | 0.5 |
| Genome | 30, 31, 28 | 32, 32, 33 | 1,372, 1,355, 1,386 | 0.023, 0.024, 0.024 | 0.02 |

The busy host lengthened bcftools' slowest region, which favors the ratio. That of the medians is 0.66 to 0.74.

| T2b | Useful MB/s | Lowest limit, MB/s | Ratio | Six scans at once, MB/s |
|---|---|---|---|---|
| Region, all fields; two runs, the third exceeded the series' time limit | 1,010, 1,141 | Disk: 2,028, 1,970 | 0.50, 0.58 | 1,231, 1,338 |
| Region, GT; the same | 160, 157 | Decoding: 1,253, 1,407 | 0.13, 0.11 | 370, 323 |
| Genome, all fields | 248, 285, 323 | Decoding: 997, 936, 1,076 | 0.25, 0.30, 0.30 | 525, 562, 579 |

The genome's gain of [single-scan.md](single-scan.md), 1.6 times on 16 threads with cached pages, does not
show here, with 32 threads and cold caches. The rates are below the earlier ones, and so are the
limits. Whether the busy host, the disk reads or the control thread decides this case was not traced.

| T3, medians of 3 | `view` | Library | Best peer | Ratios |
|---|---|---|---|---|
| Region, all fields | 72.2 | 74.8 | 44.7 (bcftools) | 1.61, 1.67 |
| Region, GT | 1,058 | 2,937 | 4,078 (pgenlib) | 0.26, 0.72 |
| Genome, all fields | 3.9 | 5.4 | 2.5 | 1.57, 2.19 |
| Genome, GT | 5.1 | 6.6 | 3.0 | 1.69, 2.19 |

These are the first of the two measurements of each run; the second was within 20%.
