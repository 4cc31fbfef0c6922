# The read path

## Problem

One pipeline has to serve rows of 500,000 samples (6 MB each) and rows of one sample (12 bytes),
from up to 125 batches whose sites and codec units do not line up, in order and in bounded memory.

## Design choices

These were settled by arithmetic, and only the chosen option was built.

| Question | Rejected | Chosen |
|---|---|---|
| What a worker decodes | Each row block decodes its own cells. A 1 MiB block is 4 rows of 20,000 samples, so a 64-site unit would be decoded 16 times. Blocks of whole units are 384 MB at 500,000 samples, and cannot be aligned for two batches. | Blocks point into shared **segments** of whole units. The workers that need a segment decode it together. With one batch and a small unit, a segment is a block, and one worker decodes and formats it in its own cache. |
| How tile reads find their sites | From the decoded site columns. Prefetching one 1 MiB extent per disk would hold about 50 MB of decoded sites per disk. | From the site index. Only pages on a region's edge are read first. |
| A sample-major chunk standing in | Windows and segments at its 4,096-site unit for every tile. | Only that tile is fetched and decoded in long units, into a stage that segments copy from. |
| Who drives | The calling thread. A blocked `write` would stop the prefetch and the failure timers. | A control thread per scan owns all fetch state without locks. Destroying an operation cancels it. |
| Decoding into output records | A hook that places rows inside BCF records. | The writer uses `writev` on the decoded rows, so there was no copy left to save. |

## Changes, each by itself

"Local" is the 32-core development machine at a load average of 20 to 110, so its times are noisy.
"Real" is 24 one-core servers with disks capped at 32 MiB/s and 3 eight-core clients, holding 3
batches of 384 samples and 2.04 M sites in tiles of 64 samples. Single runs unless a range is given.

| Change | Before | After |
|---|---|---|
| One pending index read per chunk. Each contig of a site group had read the index again. | Local sample scan: 4.87 MB of tile bytes | 3.58 MB |
| Consecutive spans of a site group are read as one. Each contig had read its part of every column, with the gaps between. | Local site-only scan: 1.46 times its useful bytes. Real sample scans: 1.25 | 1.05. Real: 1.025, together with smaller tile indexes |
| Pool tasks are deferred by the time that their scan has used, up to 500 ms. | Real, saturated clients, p99: lookup 455 ms, region 1,259 ms, genome 6,655 ms | 115 ms, 571 ms, 7,862 ms. No change at half load |
| A batch without position-major chunks gets 64 times the weight in the memory for long units. | Local, 8 batches of 5,000 samples, one lagging: 8.6 to 8.9 s of user time | 3.2 to 3.4 s, and 8 to 12% more peak memory |
| Each stage takes an eighth of the limit instead of a quarter, and the default limit doubles. | A limit of 256 MiB peaked at 525 to 568 MB: a segment's successor is allocated before it is freed, and the allocators retain memory | The same buffers now correspond to a limit of 512 MiB |
| Row pointers are laid out in the pass that copies the shapes, and a whole cached page skips the pool. | Local sample scan, CPU per scan: GT 25.5, 27.2, 28.4 ms; all fields 54, 68, 75 ms | GT 25.9, 23.5, 26.1 ms; all fields 69, 62, 68 ms, within the noise. In a profile, the layout fell from 1,171 samples to 624 |

The control thread is woken once for several blocks instead of twice for each. Context switches fell
from 9.4% of a sample scan's profile to 8.6%, which the timings do not resolve. A branch-free load in
the load driver's checksum gained nothing (26.5% against 26.1%) and was dropped.

Not measured by themselves: reusing control threads (thread start-up showed as allocator time in a
profile of lookups), and letting a block with many tiles use idle threads.

## Where a sample scan's time goes

One sample, all five fields, 2 M sites, cached site pages, through `fidelis-load`: about 110 ns of
client CPU per row on the loaded local machine.

| Share | Work |
|---|---|
| 26% | The driver's checksum of every cell |
| About 14% | This pipeline: shapes and row pointers (80 bytes per row, against 12 of cells), and copying site columns when pages and units are not aligned |
| About 9% | Context switches, which are costly in a virtual machine |
| The rest | The codec, allocation, TLS and page checksums |

Removing the pipeline's share needs a columnar block without per-row pointers, through the codec and
every consumer. It would gain less than 1.2 times, so it was not built.

## Where the bytes go

A real region scan reads 1.12 times its useful bytes at 64 samples per tile. By arithmetic, 6% is
rounding a 4,000-site gene to 256-site units, 4% is rounding 5 fields to pages, and the rest is site
pages. Tiles of 256 samples quarter the first two. A lookup reads a whole unit of each tile and a
whole site page, about 400 times its useful bytes; it is bound by round trips, not by bytes.

## 125 batches

125 batches of 8 samples and 20,000 distinct sites (2.06 M records) scan in 1.3 s of CPU with GT
only and 4.0 s with all fields, on the local machine. The row merge is 6 to 9% of the first; most
of the rest is the writer's merge of the site columns. Peak memory was 314 and 476 MB.

## Known costs

- A wide scan of batches that all lack position-major chunks decodes each 4,096-site unit several
  times. For 100,000 samples with all fields and 512 MiB for segments it took 40 s of user time,
  against 4.8 s from position-major chunks.
- Unordered mode only removes the wait for earlier blocks. It still merges the batches, so it
  buffers as much as an ordered scan.

## Against the targets

An otherwise idle 32-core AMD EPYC virtual machine, commit 882383d. Medians of 3, with ranges.

### Gain over the baseline

`bench/scan_summary.py --samples 512 --sites 600000 --users 30`: 5 batches on a RAM disk, the two
commits run alternately. The gain includes the codec's changes.

| Figure | Baseline (451bb98) | 882383d |
|---|---|---|
| Region, all fields, M cells/s | 496 (483 to 533) | 609 (580 to 630) |
| Region, GT, M cells/s | 5,499 (5,349 to 5,898) | 6,028 (5,577 to 6,534) |
| Genome, all fields, M cells/s | 115 (110 to 124) | 131 (131 to 140) |
| Genome, GT, M cells/s | 248 (244 to 268) | 276 (239 to 289) |
| `view` of a gene, ms | 105 (97 to 122) | 117 (96 to 123) |
| p99 of a region, ms | 90 (85 to 92) | 96 (95 to 98) |
| p99 of a lookup, ms | 44 (36 to 46) | 31 (30 to 32) |
| Stored, GB | 6.23 | 6.46 |

### Cells per second per core: missed

`bench/decode_speed.py --machines 12 --samples 4096 --sites 20000 --region-queries 4
--genome-queries 1`, while a second copy was preparing its files. M cells/s/core, node CPU included.
The library's figure includes the driver's checksum and its connection set-up.

| Scan | `view` | Library | bcftools | Best other peer | Library ÷ best peer | Target |
|---|---|---|---|---|---|---|
| Region, all fields | 30.3 (29.3 to 37.7) | 37.5 (36.9 to 47.1) | 36.3 | Savvy 24.0 | 1.03 | 4 |
| Region, GT | 183 (180 to 190) | 380 (355 to 402) | 736 | pgenlib 3,195 | 0.12 | 2 |
| Genome, all fields | 0.31 | 0.50 | 1.83, a file per sample | 0.01 | 0.27 | 2 |

With AVX2 only, `view` gave 31.4, 176 and 0.29. These inputs are small: the genome has under 20,000
rows, so start-up and TLS handshakes dominate it. The run with 1 M sites timed out before its first
measurement, so a long genome has not been compared with the peers.

### One scan alone: missed

`bench/single_scan.py --batches 1 --samples 256 --sites 2000000 --genes 12 --queries 3`, 24 nodes on
the same machine. The target is 0.8 of the lowest limit.

| Scan | Useful MB/s | Lowest limit, MB/s | Ratio | Client cores used |
|---|---|---|---|---|
| Region, all fields | 475 (461 to 495) | Disk, 1,590 | 0.30 | 7.9 |
| Region, GT | 50 (49 to 55) | Decoding, 902 | 0.06 | 4.1 |
| Genome, all fields | 111 (101 to 137) | Decoding, 844 | 0.13 | 7.6 |
| Genome, GT | 66 (62 to 68) | Decoding, 770 | 0.09 | 5.4 |

[single-scan.md](single-scan.md) has the causes and the later figures.

## The mixed trace at the minimum size

It had not ended after 100 s. With the same 2.2 M sites, 5 batches and 120 users, but 32 samples per
batch, 30 queries a second ran without a hang or a failure on 2.1 client cores, and the 32 times
larger regions would add 1 or 2 by arithmetic. So the client was not overloaded. Checking was slow:
the 128 genomes of a 5 s sweep took 11 s on the loaded machine. The driver now
generates each site once for all genomes of a trace. Whether the disk under the 47 GB was also too
slow is not known.
