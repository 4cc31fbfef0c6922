# One scan alone

## Problem

T2b asks that one scan reach 0.8 of the lowest of its disk, network and decode limits. A region
reached 0.30 and a genome 0.13, on 4 to 8 of 32 cores.

## Causes

A temporary trace recorded each request, response, site page and block of one scan. The machine was
loaded, so only the shape of these timelines counts.

| Scan | What the trace showed |
|---|---|
| Region, 75 MB in 221 ms | All 31 requests were sent at 10 ms. They shared the disk, so they finished together, and the first block began at 81 ms. Reading and decoding hardly overlapped. |
| Genome, 6 MB in 115 ms | The control thread used 38 ms of CPU, 80 us per block, with one `futex` wake-up for each page and each block. While it had blocks to cut it sent no request: the last site groups were requested at 46 ms. |

Wrong guesses: that the round trips before the first read mattered (they took 5% of the region), and
that the client had too few I/O threads.

## Changes

| Change | Why |
|---|---|
| Windows start at 1 MiB per tile instead of 4, and grow with the scan | The first window arrives sooner. Nodes report the cost of a seek, so rotating disks still get long reads. |
| Requests wait in the client, ordered by when the output needs them | Without that, the first batch's whole prefetch precedes the second batch's first window. |
| A scan starts with 4 MiB in flight, and takes more as it receives or waits | A fixed small limit would leave slow disks idle. The age of the oldest request tells the two cases apart without any history. |
| A read copies its first pages from the previous one | Short windows would otherwise cost bytes. With 64 MiB for 48 tiles, amplification is 1.05, against 1.04 with 4 GiB. |
| Workers wake each other, two at a time; the submitter wakes at most one | The control thread's CPU for the genome fell from 38 ms to 13 and 17. |
| The control thread sends requests and takes responses between blocks | A response makes room for the next request. |

They were written together, and only their sum was timed on an idle machine.

Keeping the boundary pages showed a counting error: two windows that share a record had both counted
it as useful, which gave an amplification of 0.91. Useful bytes are now counted once per tile. The
earlier figures at low memory limits were too favorable by that share.

Rejected: decoding a window's tiles as each arrives. An ordered row needs all of them, so it would
hold decoded cells, which are several times larger, to gain at most one window's time.

## Short scans

`single_scan --batches 1 --samples 256 --sites 2000000 --genes 12 --queries 5` on an idle 32-core
machine with 24 nodes on one disk of 2,200 to 2,600 MB/s. The range of 3 alternating runs. The second
commit also has the VAES cipher, recycled buffers and a new GT codec, and starts with 16 MiB in flight.

| Scan | 305747b: ms, T2b | 13db3d1: ms, T2b | The limit allows, ms |
|---|---|---|---|
| Region, all fields, 75 MB | 110 to 121, 0.24 to 0.29 | 62 to 65, 0.48 to 0.50 | 31 |
| Region, GT, 2 MB | 24 to 26, 0.07 to 0.09 | 14 to 17, 0.08 to 0.10 | 1.3 |
| Genome, all fields, 6 MB | 43 to 51, 0.14 to 0.17 | 27 to 37, 0.20 to 0.30 | 7 |
| Genome, GT, 2 MB | 30 to 31, 0.10 to 0.13 | 22 to 24, 0.12 to 0.13 | 3 |

A call takes 0.2 ms here, most of it waking threads, and a cold scan needs four in sequence and a page
decode before its first block. No scan of a few milliseconds can reach 0.8.

A region of 300 MB (`--samples 1024 --sites 1000000 --genes 6`) reached 0.67 of the disk's 1,124 MB/s,
with scans from 0.61 to 1.09. That is one run at a load average of 150 and a raised priority, so
`docs/performance.md` has the figures that count.

The decode limit is one thread's rate times 32. Six concurrent genome scans, which keep the cores
busy, reach only 0.5 to 0.7 of it, so the benchmark prints that rate too.

## The control thread of a genome

The control thread used 22 us of CPU per site page of 4,096 rows, which 32 workers decode in 10 us, so
it was the serial stage.

`fidelis-load --classes=genome/all --threads=16`, 2.7 M rows. The machine had a load of over 300, so
client and nodes ran at real-time priority on 20 cores. Medians of 21 scans, in three alternating runs.

| Change | ms | CPU, ns per row |
|---|---|---|
| None | 27.9, 27.3, 27.5 | 111, 110, 111 |
| Blocks are cut from a page's first and last position and total size, so the control thread reads no column that a worker wrote; with the allocator changes of [scan-memory.md](scan-memory.md) | 23.1, 22.4, 21.1 | 102, 99, 98 |
| Workers wake the consumer after the unlock, and the control thread does not take that lock; the pool allocates outside its own | 17.3, 17.3, 17.3 | 87, 88, 87 |

One thread takes 187 ms, so 16 threads went from 0.42 to 0.67 of their limit. The workers are now
busy from the third millisecond to the end. The control thread still takes about 18 us per page of a
GT scan, a third of it to submit two tasks, which by arithmetic limits 32 threads to about 0.55.

T2b itself, on 32 threads with cold caches, did not improve: see [peer-comparison.md](peer-comparison.md).

Not built: one task that decodes several pages and their cells, cut by the site index alone. It would
be a second path beside the merge of batches, for a ratio that the shared cores cap at 0.5 to 0.7.
Shapes and row pointers are 15% of the workers' time; removing them would raise the limit as much as
the rate.

## A gene on 32 cores

A timeline of `view -Ou` for 47 M cells on the idle Zen 3 machine: the first block began at 55 ms, 4 to
9 cores worked until 96 ms, and about 18 until the end at 132 ms. The CPU time needs 30 ms.

| Cause | Change |
|---|---|
| 575 calls of `MADV_POPULATE_WRITE`, 300 of `mprotect` and 200 of `mmap` shared one lock with the huge-page faults | [scan-memory.md](scan-memory.md) |
| 12 nodes shared 8 I/O threads | One I/O thread per two workers |
| The control thread copied each read's reused pages into a new buffer, and so took the page faults of the whole second window in turn: 60 ms in one trace | The pages are stored after the read's own |
| A thread that sleeps often wakes on a busy core. 32 woken threads of a test program used 22 to 29 cores and took 6 to 10 ms; pinned, 5 to 8 | Workers that share a segment spin for 50 us first |

The same gene on the development machine, at real-time priority on 20 cores; medians of 9 to 11.

| Variant | Wall, ms | CPU, ms | Kept |
|---|---|---|---|
| Before these changes | 74.6 | 566 | |
| The mappings, the I/O threads, the spin, and 8 blocks per segment instead of 4 | 70.9 | 643 | |
| The reused pages too | 68.4 | 646 | Yes |
| That in a second series | 68.6 | 620 | |
| No spin; a spin of 300 us | 72.2; 70.8 | 639; 613 | No. At normal priority and a load of 230, 300 us and 8 blocks cost 25% more CPU time |
| 4 blocks per segment again; without the spin | 63.9; 65.8 | 552; 563 | With the spin |
| 8 blocks, and a first window of a quarter | 65.5 | 633 | No: within the noise, and it adds seeks |
| 8 blocks, and all windows of a half; of a quarter | 68.0; 74.5 | 646; 689 | No |

Wrong guesses, for one thread and 20,000 samples: prefetching output 8, 16 or 32 rows ahead instead
of 4 changed neither GT (0.25 to 0.31 ns per cell) nor all fields (6.0 to 8.3), and windows of a
quarter or an eighth, which stay in the retained memory, took 6.8 to 8.8 ns against 6.4 to 6.7.
Prefetching in the BCF writer gained nothing for one sample either.

## Several blocks per task

With [slots](sample-slots.md), a worker needs about 0.3 ms for a block of one sample, so 32 workers need a block every 10 us. The control
thread took 25 to 35 us a block under load, 5% of the workers' samples, although callgrind counted only 20,000 instructions: it waited
for cache lines that workers had written, and woke a thread per block. It also kept only 66 pages decoded ahead of 67 running blocks.

| Option | Verdict |
|---|---|
| Blocks of 16,384 rows | Not built. Their pages would be concatenated, and leave the cache |
| No decoding before the cut, with sizes from the tile's largest cell | Not built. One site with 50 alleles makes that bound 200 times too large |
| A task of up to 8 blocks, which its worker cuts | Chosen. The control thread keeps each page's positions and total size, and pages with over 256 bytes a cell stay as before |

With 32 threads on 8 loaded cores and 40 M rows, the serial time fell from 0.237 and 0.239 s to 0.165 and 0.135, or 3% of the workers'
samples. The peak RSS rose from 450 to 550 MiB. The installed C++ API still has one block per task, because it numbers its blocks.

`genome_speed` at c553315, one scan ÷ 4 concurrent processes with 32 threads each; medians of 3, with 4 and 15 INFO keys:

| Rows | CLI | C++ arrays | Python `scan` |
|---|---|---|---|
| 607 M; 101 M | 1.00; 0.95 | 1.17; 1.07 | Not measured |
| 40 M | 0.76; 0.82 | 0.85; 0.86 | 0.58; 0.55 |
| 6 M | 0.56; 0.55 | 0.50; 0.63 | 0.45; 0.53 |

A scan of one variant takes the CLI 20 ms, and a genome's first block leaves after 20 to 30 ms, so a scan of 140 ms cannot reach 0.8. Python's calling thread
takes 18 to 25 ns a row for its objects, which is 0.74 of the scan's 1.0 s at 40 M rows, and 1.0 of 1.3 s with 15 keys. Creating the names once per layout took
it only from 25 ns. Longer array blocks would divide that cost, and were not built.
