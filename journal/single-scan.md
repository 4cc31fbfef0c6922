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
