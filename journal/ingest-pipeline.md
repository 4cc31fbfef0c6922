# The ingest pipeline

## Problem

Input arrives by site, and a sample-major tile needs all of a site group's sites for a few samples. At full size a site group is about 130 GB of BCF records and 20 GB compressed, so neither form fits in memory. The target is twice the speed of `bcftools view -Ob`.

## Design

1. One thread reads the file ahead, a pool inflates BGZF blocks with libdeflate, one thread finds the ends of the records, and the pool parses them. BCF records are used in place. VCF text goes through htslib, one header copy per thread.
2. The records of a segment, 4,096 sites of all samples, are held uncompressed. Each sample group encodes them straight into the streams of its sample-major chunk, which are spilled.
3. When a site group ends, each tile's streams are framed into its chunk, which is decoded once and compared with the cell digest of the input.
4. Parity is computed and verified in ranges of 96 KiB. Stripes are written two at a time, and each node checks the digest of what it stored.
5. The client never encodes the position-major chunk. The node that first builds it verifies it against the cell digest, and the catalog records its size and digest then.

A cell is encoded once and decoded once. The first design, at the end of this file, encoded it three times and decoded it twice. Results are consumed in submission order, so the chunks do not depend on thread timing.

### What has to be known before the tile ends

A chunk must be rebuilt byte for byte from its counterpart, so each choice has to be a function of the tile and its header.

| Choice | Options | Taken |
|---|---|---|
| Models | One per segment: a one-sample scan would read and parse about 1 KB per 8 KB of cells (by arithmetic). Shared by all sample groups: a withdrawn sample would leave a trace in other tiles. Fitted to the first segment. | The first segment. The header's `fit_site_count` says so. On generated data, 2.11875 bytes per cell against 2.11913 with runs from the whole tile, across other codec changes. |
| An atypical first segment, such as a telomere, or diploid calls before haploid ones | Comparing the sizes of segments misses an expensive start followed by cheap sites under its dense codes. | Verification probes 1 to 4 segments, chosen by their share of the bytes: it fits a model to one run and tests it on the next. Above 5% of gain, the tile is encoded again with models of all its sites. |
| Fields | | All that the batch has had so far. A new one ends the site group, at most once per field. |
| The end of a site group | The real sizes arrive too late, and at a time that depends on the threads. | 1 in 128 blocks of one sample group is encoded as a probe. Parity padding was under 0.3% of the payload for 50, 20,000 and 100,000 samples. |

Wrong guess: the refit fired on the unit tests' tile, and that was blamed on testing a model on the run that it was fitted to. That tile changes phase and ploidy on purpose, so the probe was right. The separate test run stayed, because it needs no margin for overfitting.

## Speed

[ingest-speed.md](ingest-speed.md) continues this section and the next.

### Roofline

CPU nanoseconds per cell with all fields, from profiles of 20,000 samples with few cores busy: inflating 24, encoding and verifying 35, three passes of XXH3 6, copies in the kernel 5. "A full batch in 6 hours on 32 cores" allows 58, and twice `bcftools view -Ob` about 270 with all 32 busy.

### Results

`bench/ingest_speed.py` at c477ca8, on an otherwise idle 32-core AMD EPYC VM that also ran the 24 machines on its one disk. Alternating runs, all listed. The first run of each size in a new VM pays for the first touch of its memory.

| Batch | Seconds | bcftools | Speed ratio | CPU ns per cell, bcftools' | Cores busy |
|---|---|---|---|---|---|
| 50 × 5,353,427 | 5.08, 3.65 | 6.18, 6.67 | 1.22, 1.83 | 249, 510 | 15 |
| 20,000 × 14,291 | 5.33, 2.75 | 5.20, 5.13 | 0.98, 1.87 | 211, 445 | 16 |
| 100,000 × 2,870 | 3.56, 2.43 | 5.12, 5.08 | 1.44, 2.09 | 178, 461 | 18 |
| 20,000 × 14,291, input and nodes on a RAM disk | 2.28, 2.18 | 4.66, 4.67 | 2.05, 2.14 | 172, 430 | 22 |
| 20,000 × 47,663 | 7.80 | 15.87 | 2.04 | 176, 436 | 22 |
| 20,000 × 4,771, 8 cores | 1.46 | 4.86 | 3.33 | 98, 379 | 6.4 |

Two things separate this from the roofline:

- User time per cell is 88 ns on 8 cores and 153 on 32, while bcftools' grows by 13%. The sample-major encoder makes dozens of passes over planes of 2 MiB, so memory bandwidth is the likely limit; the machine has no counters to confirm it. At 122 M cells/s a full batch takes 27 hours, not 6.
- These batches have one site group, or one stripe with 50 samples, so all chunks are written after the input has ended.

### Each change

| Change | Effect |
|---|---|
| One encode and one decode, and the heap on huge pages (d05203d, idle VM, the first three batches above) | Ratios of 1.33 to 1.94, 0.96 to 1.67 and 1.25 to 1.84; 182 to 218 CPU ns per cell, from 300 to 431 |
| The same, in `fidelis-codec` on the loaded machine, three pairs, with that day's other codec changes | Encoding 8.0–10.7 to 19.3–21.9 M cells/s; transposition 19.8–20.5 to 22.1–25.6 |
| The heap on huge pages, alone | 464,000 page faults to 14,000 with 100,000 samples, and 1,123,000 to 9,000 with 50, for 400 to 500 MB. So it is used from a limit of 8G on. |
| Reading two runs of BGZF blocks ahead, parity on 6 threads, tiles streamed through the spill store (c477ca8) | Best ratios of 1.83, 1.87 and 2.09, from 1.94, 1.67 and 1.84. These were not timed apart, and the VMs differed. |
| Finding the ends of records on a thread of its own | Took 0.19 of the parsing thread's 0.56 s for 3 M sites. Not timed on an idle machine. |
| Tiles of 63 samples instead of 83, which the codec pads to 128 | A third fewer lanes. Not timed alone. |

Timing on the development machine was useless again: one binary took 5.8 to 77 s for one input.

## Memory

A segment of 20,000 samples is 1 GB, and about two are held. What exceeds an eighth of the limit is spilled uncompressed, which is slow only where the limit leaves few threads anyway. Tiles, parity and transfers are streamed, so nothing depends on the size of a tile. With `--memory-limit 256M` the peak was 145, 205 and 174 MiB for 50, 20,000 and 100,000 samples.

A node loads, decodes and encodes one segment at a time. Its source, its encoded segments and its result take `build_memory_bytes`, and beyond that temporary files. Reading the source by ranges over the network instead would cost its disk 256 seeks per range. A decode from parity, a scrub of parity and an erasure still hold whole chunks.

`bench/ingest_memory.py`, 2,000 samples, limit 2G, peak MiB at 1 and 10 times the sites, on the loaded machine:

| Version, sites | Client | Largest node |
|---|---|---|
| First design, 50,000 and 500,000 | 1,016 and 1,324 (1.30) | 110 and 224 (2.04) |
| Direct encoding, streaming nodes; 20,000 and 200,000 | 612 and 989 (1.61) | 116 and 151 (1.30) |
| Streamed tiles and parity; 50,000 and 500,000 | 661 and 952 (1.44) | 136 and 143 (1.05) |
| Sealed pages from the shared pool, which no longer raises the peak | 647 and 903 (1.40) | 129 and 159 (1.24) |

The client misses 1.2. Sampled every 0.3 s, it holds 600 to 650 MiB while it encodes at either size, and up to about 800 whenever it also verifies and writes an earlier site group. The small batch has one site group and never does both. Half the transfer buffers and a third of the parity threads gave 807 MiB instead of 823, and was dropped.

## Storage

`bench/storage_cost.py`, 24 machines, 20,000 samples × 47,663 sites, `du` of the nodes. [tile-geometry.md](tile-geometry.md) has the change for GT.

| Fields | Bytes per cell | ÷ BCF | ÷ one layout | Parity padding |
|---|---|---|---|---|
| GT:DS | 0.1324 | 0.765 | 2.159 | 0.07% |
| GT | 0.0245 | 0.831 | 2.238 | 0.09% |

The finer default geometry left these figures as they were, and all fields at 0.857 and 2.125. With `--cells 2e8 --zarr`, 9,542 sites, the store took 0.888 times the VCF Zarr with all fields, 0.437 with GT:DS and 1.545 with GT.

GT misses 2.2 times one layout. Its 16 tiles and their site chunk are one stripe, whose payload is 2.193 times one layout. The other 0.045 is 0.5 MB for the trailers, last pages and directories of 37 files. Fewer, wider tiles would raise the parity by more than that.

## Failures

The first version excluded a node from a stripe for good after one failed write, and gave up when no placement was left. A short network outage at the client fails all 20 nodes at once, and would have discarded hours of work. Failed nodes are now tried again when there are no others, for as long as the ingest has run.

Mutating VCF text (5,000 inputs) found one crash: an undeclared contig named `a,IDX=70` injected an attribute into its generated header line.

## The first design

Commit 305747b has it.

1. BGZF blocks are inflated in parallel with libdeflate. BCF records are used in place: a block of cells is a table of row pointers into the inflated bytes. VCF text goes through htslib, one header copy per thread, after a pass that declares the missing names and checks what htslib accepts silently.
2. Each block of about 256 sites is compressed per sample group at once, and kept in memory or spilled.
3. When a site group ends, each tile is decoded, encoded in both layouts and verified. Only the digest of the position-major chunk is kept.
4. Stripes are written two at a time. Parity is verified on the client by decoding three slots from the others, and each node checks the digest of what it stored, so nothing is read back.

Results are consumed in submission order, so the chunks do not depend on thread timing.

Rejected by arithmetic: spilling uncompressed cells saves one encode and one decode, but needs 6 GB/s of spill disk. Encoding the final segments directly needs 4,096 sites of all samples in memory: 1 GB for 20,000 samples, 5 GB for 100,000.

### Speed

`bench/ingest_speed.py` on an otherwise idle 32-core AMD EPYC VM that also ran the 24 machines; all fields; alternating runs.

| Batch | Version | Seconds | bcftools | Speed ratio | CPU ns per cell, bcftools' |
|---|---|---|---|---|---|
| 20,000 × 23,840 | `baseline` | 9.45, 7.99, 9.02 | 9.04, 9.72, 10.96 | 0.96, 1.22, 1.21 | 376–423, 446–450 |
| 20,000 × 23,840 | 77294f1 | 7.95, 6.93, 7.22 | 10.92, 9.55, 9.32 | 1.37, 1.38, 1.29 | 300–307, 447–453 |
| 20,000 × 9,542, 8 cores | 77294f1 | 6.16, 5.72 | 11.53, 11.15 | 1.87, 1.95 | 219, 424 |
| 100,000 × 1,918 | 77294f1 | 3.19, 3.13 | 4.35, 4.00 | 1.36, 1.28 | 320, 478 |
| 50 × 3,569,240 | 77294f1 | 5.79, 5.85 | 5.10, 4.97 | 0.88, 0.85 | 431, 520 |

This misses the target of 2. The floor is inflating the input, about 27 ns per cell, which bcftools pays too. In one profile of 53 CPU seconds, reading took 6.5, compressing blocks 11.5, building tiles 33, and parity, TLS and the rest 2.5: a cell is encoded three times and decoded twice. Only 20 of 32 cores were busy on average, and 13 with 50 samples, because a tile was built by one thread and the last tiles run alone.

Since that run, idle threads share the segments of a tile, and the chunk writer no longer grows an array per extent. On the loaded development machine the same input went from 35 s to 23 s of user time between the first codec and these changes; their effect on the ratio was not measured on an idle machine.

| Change | Effect by itself |
|---|---|
| Huge pages for the 32 MB read buffers, which the allocator mapped anew each time | The reader alone: 592,000 page faults to 8,000. Before, 63% of its CPU was in the kernel, mostly one spin lock. Now part of `Buffer::allocate`. |
| `MIMALLOC_DECOMMIT_DELAY=1000` | System time 14.4 and 9.6 s to 7.9 and 8.5 s, for 17 to 26% more peak memory. Not adopted, because it works against `--memory-limit`. |
| Huge pages for all of mimalloc, without decommit | Half the faults, and no less system time (14.1 and 12.4 s). |

Timing on the development machine was useless: at load 60, three alternating runs gave ratios of 1.2, 1.8 and 3.9.

### Memory

The first budget counted only tile bytes. With `--memory-limit 512M` the process took 1,447 to 1,762 MiB, because each of 32 threads held about 80 MB of decoded planes whatever the tile size. The limit now sets the thread counts too; the same limit then gave 353 and 417 MiB for 50 and 20,000 samples, with one thread building tiles.

`bench/ingest_memory.py`, 2,000 samples, peak MiB at 1 and 10 times the sites:

| Sites, settings | Client | Largest node | Coordinator |
|---|---|---|---|
| 50,000 and 500,000; limit 2G | 1,016 and 1,324 (1.30) | 110 and 224 (2.04) | 31 and 31 |
| 15,000 and 150,000; limit 512M, 16 KiB extents | 263 and 347 (1.32) | 112 and 146 (1.30) | 29 and 31 |

The client stays under its limit, but misses the ratio of 1.2; the likely reason is that the smaller batch does not fill the bounded queues. A node holds a whole tile to transpose it, and default tiles grow with the batch until they reach full size. Two full-size tiles (274 MB each) were ingested in 2,882 MiB under a limit of 4G, and both layouts matched the input.

With 20,000 samples a block of input is 60 MB and three are held, so a limit of 256M gave 540 MiB.

### Storage

`bench/storage_cost.py`, 24 machines, 20,000 samples × 47,663 sites, `du` of the nodes:

| Fields | Bytes per cell | ÷ BCF | ÷ VCF Zarr | ÷ one layout | Parity padding |
|---|---|---|---|---|---|
| GT:AD:DP:GQ:PL | 4.33 | 0.859 | 0.887* | 2.121 | 0.2% |
| GT:DS | 0.136 | 0.783 | 0.451* | 2.161 | 0.1% |
| GT | 0.0316 | 1.071 | 1.868 | 2.303 | 3.5% |

\* At 9,542 sites. Bytes written ÷ bytes stored was 1.000 in each run. The GT batch is only 30 MB: 4% of it is file trailers and page padding, and 3.5% is parity for a site chunk that is larger than the tiles. A run with 6 times the sites did not finish in its time limit.
