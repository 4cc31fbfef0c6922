# Fewer disk reads

## Problem

On capped disks the capacity was 0.95 times that of 0.1.0, because tasks read the same pages as a client would.

All figures are the nodes' own byte counts on 8 local machines with one batch of 512 samples and 840,000 sites. A query thus reads one tile
per node, as among 400 servers. The trace has the mix's gene, variant and exon classes, and a few genomes. Answers were not checked.

## Where the bytes go

Without a cache, genes with all fields are 54% of the mix's disk bytes, at 1.12 times their useful bytes. Exon lists and variants are 44%: they read
63 kB of a tile for 30 sites or for one, because a unit has 256 sites and each field's record is rounded to pages. A node caches opened
indexes, so those add almost nothing.

## The cache

With Zipf popularity, a segmented LRU lets any gene that is read twice displace a more popular one. The cache now ranks extents by their pages'
read counts, which it keeps for evicted pages too.

| Disk kB per query, three seeds; caches of 19 MB | Queries 1 to 1,000 | To 3,000 | To 6,000 |
|---|---|---|---|
| Segmented LRU | 539, 521, 584 | 459, 483, 449 | 450, 463, 495 |
| By frequency | 524, 507, 571 | 430, 451, 411 | 410, 411, 449 |

That is 7% fewer bytes after a short warm-up, and 10% later. With caches of 36 MB and 4,000 queries from a cold start the gain was 2%, because first reads
dominate. **Wrong guess:** a gain of a third, from underestimating the segmented LRU. By arithmetic, a cache of exactly the most popular genes would read 450 kB.

Counts are per page, because a lookup and a gene cover the same pages with different extents. Misses age them, so a burst on one
cached gene erases no other's history. The share of the recent extents and the aging rate were not tuned.

## Smaller units and records

Temporary switches in the position-major encoder, with the new cache. One run each.

| Sites per unit; record size | Position-major bytes | Mix, kB per query, two seeds | Uncached: gene | GT gene | Variant | Exon list |
|---|---|---|---|---|---|---|
| 256; 8 KiB, as stored | | 442, 465 | 4,345 | 194 | 503 | 4,919 |
| 256; 1 KiB | +0.001% | 441, 453 | 4,246 | 140 | 406 | 4,003 |
| 64; 1 KiB | +0.42% | 348, 374 | 4,068 | 155 | 248 | 2,497 |
| 32; 1 KiB | +0.93% | 327, 361 | 4,071 | 170 | 228 | 2,260 |

Units of 64 sites would raise a disk-bound capacity 1.26 times, and units of 32 sites 1.32 times, within the storage limits. With the cache that is about 1.4, still under the target of 1.5.

**Not adopted, although the gain is clear.** A rebuilt chunk must match its recorded digest, so the geometry needs a new tile version, with both
encoders kept. That was not built. Its cost to a dense gene's decoding is not known either, because the machine was too loaded for timing.
A full-size tile has 256 samples and units of 64 sites already.
