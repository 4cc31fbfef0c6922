# A scan's memory and its page faults

## Problem

`view` on 32 threads took 45,000 to 218,000 page faults, and 40 to 55% of its CPU time was in the
kernel. A fault costs 4 to 5 µs in this virtual machine, so touching a fresh MiB costs as much as
decoding 200,000 cells. The roofline is no fault after the first few blocks.

All figures are from the 32-core development machine at a load of 25 to 180, so only large
differences count. They are medians of 3 to 5 runs, in ms of CPU time.

## Options

| Change, 32 threads | Genome, 929,000 rows | 16,384 samples, all fields | The same, GT |
|---|---|---|---|
| None | 963; 71,000 faults | 2,990; 102,000 | 580; 70,000 |
| mimalloc without decommit | 896; 66,000 | 3,083; 90,000 | 518; 61,000 |
| `large_os_pages` alone, which does not reach a thread's first segment | 879; 69,000 | 2,991; 86,000 | 581; 66,000 |
| Both, and no commit delay | 701; 1,100 | 2,642; 1,600 | 354; 1,100 |
| In a later run: none, then those options with the buffer pool | 727, 596 | 2,330, 1,934 | 539, 287 |

The pool (`Buffer::allocate_recycled`) hands out the most recently released block, cut from mappings
on huge pages. It also serves programs without mimalloc, such as Python. It is opt-in, because one
cached block would keep its whole mapping.

## Wrong guess: huge pages for every heap

mimalloc gives each size class of each thread its own 64 or 512 KiB, so on huge pages a thread clears
about 6 MiB before it has used 1. Clearing is slow when the host has taken free pages back, which it
does after 2 s: it was 46% of one profile. Single runs, 2.5 s apart, 3 batches of 4,096 samples:

| Query, 32 threads | Heap on huge pages | On small pages |
|---|---|---|
| A gene | 543, 706, 1,094, 1,340; 500 MB | 538, 551, 923, 957; 315 MB |
| A genome of 45,000 rows | 50, 57, 123, 343; 135 MB | 73, 73, 82, 92; 53 MB |

The slowest runs decide T1b, so `view` uses huge pages for its heaps only with at most 4 threads.
With a limit under 1 GiB it retains nothing: at 128M, huge heaps and retention had raised the peak
from 155 to 340 MiB.

## Faults on a shared segment

Every job of a segment writes to every huge page of it. Workers that fault on one page together each
clear a page of their own. The pages are now populated as jobs before the decoding. In one profile
of each, clearing fell from 18% to under 5%; the CPU times (792 to 901 ms before, 831 to 1,101 after)
do not resolve it.

## Few mappings

A gene's scan made 1,080 calls that lock the address space, while other threads were clearing huge
pages. In a test program on the idle machine, 32 new threads that each mapped and touched 4 MiB of huge
pages took 20 to 58 ms, against 9 to 13 without the memory.

| Change | Calls of a gene's scan that it removes |
|---|---|
| Pages are populated by a store. `MADV_POPULATE_WRITE` holds the lock while it clears, and ran for recycled pages too | 575 |
| mimalloc commits a new thread's first segment at once | 250 |
| Blocks up to 32 MiB are cut from mappings of 128 MiB, and returned by `MADV_DONTNEED` | Most `mmap` calls of the pool |

[single-scan.md](single-scan.md) has the time of their sum. The first 4 MiB of the pool are on small
pages: a huge page that the host has taken back costs 9 ms, and 512 small ones 1.3 ms. With warm
pages a genome of 45,000 rows took 31.2 ms before that and 31.5 after.

## Fewer blocks for wide rows

A 13 MB segment was cut into 13 blocks, each of which woke the consumer. It is now cut into as many
as there are threads. With one thread and 16,384 samples: all fields 1,099 to 1,018 ms, and 1,818 to
583 context switches; GT 102 to 93 ms.

With 32 threads that still left 9 workers on each 9 MB of segments, and half of their decoding time
was waiting. Blocks of a quarter of the segments, up to 3 MiB, took a gene of 3 batches from 695 and
720 ms to 618 and 659 ms, with a third fewer context switches and 8% more memory. Halves gave 620
and 644 ms.

## Peak memory against length (T10)

`bench/scan_memory.py`, 1,024 samples, 2 and 20 contigs of 19,000 sites, 8 nodes; MiB.

| `view` | Client | Ratio | Largest node | Ratio |
|---|---|---|---|---|
| 32 threads | 282, 422 | 1.50 | 32, 37 | 1.15 |
| 4 threads, a limit of 512M | 114, 239 | 2.09 | 32, 33 | 1.04 |
| One sample, 2 threads | 49, 67 | 1.38 | 27, 29 | 1.07 |

The shorter scan has about 80 MB of compressed bytes and ended before its windows had grown; as they
grew, the pool kept up to 64 MiB of the smaller blocks that no longer fitted. Windows now keep their
size. Client MiB at 2, 6 and 20 contigs, medians of 3 on a loaded machine:

| Version | 32 threads | 4 threads, 512M | One sample |
|---|---|---|---|
| Growing windows | 264, 351, 424 | 115, 169, 215 | 48, 52, 62 |
| Fixed windows | 268, 319, 428 | 113, 134, 138 | 48, 56, 64 |
| Also half the prefetch (rejected: it idles slow disks, and the ratio stays) | 282, 324, 374 | 91, 109, 112 | 48, 52, 60 |
| Fixed windows, with the pool's and the blocks' later changes | 239, 254, 282 | 104, 118, 125 | 46, 50, 58 |

The price is that a long scan keeps reading 1 MiB per tile, where it grew to 2 to 4; that was not timed.

Three later runs of the benchmark gave 1.16, 1.20 and 1.29 on 32 threads, and one gave 1.18 on 4. One sample
still misses: 42 and 58 MiB, and 52 and 91 MiB with `--samples 32 --sites 4000000`. Its shorter scan has under
1 MB of cells, so it does not fill the 32 MiB of prefetch that the longer one may use.

## What is left

- A window is at least 1 MiB per tile and two are prefetched, so a gene's compressed bytes all land
  in fresh memory: 8 to 14% of a one-thread `view`. Shorter reads would cost disks more seeks.
- A segment of 20,000 samples is 15 MB, so its stores miss the core's cache: 12 to 14%. The codec's
  unit has 64 rows, and nothing can be consumed before all tiles have written theirs.
- A sample-major unit over its memory cap is still decoded several times. A gene of 3 lagging batches
  of 4,096 samples took 3.4 s against 0.68 s at the default limit, and 21 to 24 s at 128M. Doubling
  the cap would trade a second decoding for as much time in page faults, by arithmetic.
