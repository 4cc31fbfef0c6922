# The ingest pipeline

## Problem

Input arrives by site, and a sample-major tile needs all of a site group's sites for a few samples. At full size a site group is about 130 GB of BCF records and 20 GB compressed, so neither form fits in memory. The target is twice the speed of `bcftools view -Ob`.

## Design

1. BGZF blocks are inflated in parallel with libdeflate. BCF records are used in place: a block of cells is a table of row pointers into the inflated bytes. VCF text goes through htslib, one header copy per thread, after a pass that declares the missing names and checks what htslib accepts silently.
2. Each block of about 256 sites is compressed per sample group at once, and kept in memory or spilled.
3. When a site group ends, each tile is decoded, encoded in both layouts and verified. Only the digest of the position-major chunk is kept.
4. Stripes are written two at a time. Parity is verified on the client by decoding three slots from the others, and each node checks the digest of what it stored, so nothing is read back.

Results are consumed in submission order, so the chunks do not depend on thread timing.

Rejected by arithmetic: spilling uncompressed cells saves one encode and one decode, but needs 6 GB/s of spill disk. Encoding the final segments directly needs 4,096 sites of all samples in memory: 1 GB for 20,000 samples, 5 GB for 100,000.

## Speed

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

### What was tried

| Change | Effect by itself |
|---|---|
| Huge pages for the 32 MB read buffers, which the allocator mapped anew each time | The reader alone: 592,000 page faults to 8,000. Before, 63% of its CPU was in the kernel, mostly one spin lock. Now part of `Buffer::allocate`. |
| `MIMALLOC_DECOMMIT_DELAY=1000` | System time 14.4 and 9.6 s to 7.9 and 8.5 s, for 17 to 26% more peak memory. Not adopted, because it works against `--memory-limit`. |
| Huge pages for all of mimalloc, without decommit | Half the faults, and no less system time (14.1 and 12.4 s). |

Timing on the development machine was useless: at load 60, three alternating runs gave ratios of 1.2, 1.8 and 3.9.

## Memory

The first budget counted only tile bytes. With `--memory-limit 512M` the process took 1,447 to 1,762 MiB, because each of 32 threads held about 80 MB of decoded planes whatever the tile size. The limit now sets the thread counts too; the same limit then gave 353 and 417 MiB for 50 and 20,000 samples, with one thread building tiles.

`bench/ingest_memory.py`, 2,000 samples, peak MiB at 1 and 10 times the sites:

| Sites, settings | Client | Largest node | Coordinator |
|---|---|---|---|
| 50,000 and 500,000; limit 2G | 1,016 and 1,324 (1.30) | 110 and 224 (2.04) | 31 and 31 |
| 15,000 and 150,000; limit 512M, 16 KiB extents | 263 and 347 (1.32) | 112 and 146 (1.30) | 29 and 31 |

The client stays under its limit, but misses the ratio of 1.2; the likely reason is that the smaller batch does not fill the bounded queues. A node holds a whole tile to transpose it, and default tiles grow with the batch until they reach full size. Two full-size tiles (274 MB each) were ingested in 2,882 MiB under a limit of 4G, and both layouts matched the input.

With 20,000 samples a block of input is 60 MB and three are held, so a limit of 256M gave 540 MiB.

## Storage

`bench/storage_cost.py`, 24 machines, 20,000 samples × 47,663 sites, `du` of the nodes:

| Fields | Bytes per cell | ÷ BCF | ÷ VCF Zarr | ÷ one layout | Parity padding |
|---|---|---|---|---|---|
| GT:AD:DP:GQ:PL | 4.33 | 0.859 | 0.887* | 2.121 | 0.2% |
| GT:DS | 0.136 | 0.783 | 0.451* | 2.161 | 0.1% |
| GT | 0.0316 | 1.071 | 1.868 | 2.303 | 3.5% |

\* At 9,542 sites. Bytes written ÷ bytes stored was 1.000 in each run. The GT batch is only 30 MB: 4% of it is file trailers and page padding, and 3.5% is parity for a site chunk that is larger than the tiles. A run with 6 times the sites did not finish in its time limit.

## Failures

The first version excluded a node from a stripe for good after one failed write, and gave up when no placement was left. A short network outage at the client fails all 20 nodes at once, and would have discarded hours of work. Failed nodes are now tried again when there are no others, for as long as the ingest has run.

Mutating VCF text (5,000 inputs) found one crash: an undeclared contig named `a,IDX=70` injected an attribute into its generated header line.
