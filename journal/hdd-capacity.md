# The capacity of rotating disks

## Problem

The dense mix reached 1.7 times the capacity of 0.2.0 on emulated HDDs, for a target of 6, with the disks 99% busy. This is a trace of every read at saturation
(40 machines, `--genes 8 --genome-sites 4000000 --slowdown 6 --seconds 50`, 6 shared cores; 5.44 queries/s, or 33 unscaled):

| Share of the disks' time | Seeks | Transfers | Requested MB | Read MB |
|---|---|---|---|---|
| Position-major cells: genes, variants and exon lists | 25% | 55% | 10,530 | 8,700 |
| Sample-major cells of genes of 100 samples | 11% | 1% | 38 | 151 |
| Genomes' cells | 4% | 1% | 102 | 206 |
| Reads that left a busy disk for the other layout | 0.2% | 1.6% | 112 | 247 |
| Indexes, site chunks and sparse chunks | 0.5% | 0% | 1,080 | 3 |

Without sharing, the roofline is about 10 queries/s, so the target needs each read to serve several scans. The 8 genes take a disk 1.2 s to read, and about 90 queries
were waiting for them. Yet two thirds of the large reads served one scan.

## Causes and changes

| Cause | Evidence | Change |
|---|---|---|
| The client's link limit fell to its minimum, since busy cores and bursts delay responses by 80 ms | A gene had about 5 of its 200 tiles requested, with the links 22% busy | A delay counts only beyond half of the response's time on the node |
| A request that another user's turn had served stayed in its user's queue, and was charged | In the model below, users collected a backlog of them, behind which a query of 2 or 3 small reads a disk waited up to 52 s | They are withdrawn when the read starts. The scan class pays for the merged bytes |
| Long scans chose each site chunk's copy by a fixed hash | Without caches, genomes had 0.51 of the SSDs' bandwidth for 0.2.0's 0.72, with the mean disk 54% busy | They choose the copies that give the busiest node the fewest chunks |

## A model

A discrete-event model, which was not kept, ran the real `FairQueue` with 120 users, 40 disks and the dense mix's page ranges. It has no link, no CPU and no cache of cells. With
5 tiles in flight for a gene it gives the measured capacity, and without merging that of 0.2.0. The figures are queries/s, of one run each.

| | 8 genes | 24 genes | 2,000 genes |
|---|---|---|---|
| 5 tiles in flight, without merging | 16 | 13 | 9.4 |
| 5 tiles in flight, as before | 29 | 23 | 13 |
| … and served requests withdrawn | 39 | | |
| All tiles in flight | 39 | 29 | 13 |
| … and served requests withdrawn (chosen) | **89** | **54** | **16** |
| The same without merging | 40 | | |
| Rejected: served requests stay queued, free of charge | 37 | 30 | 16 |
| Rejected: the users of a read divide its charge | 68 | 45 | |
| Rejected: merging at most twice a request's own cost | 77 | 50 | |
| Rejected: first in, first out, which is the bound. A genome then takes 1.5 s instead of 0.25, and nothing limits a user | 118 | 61 | |

**Most of the gain needs popular genes.** With 2,000 genes it is a quarter, and seeks take 62% of the time.

## Real processes

`runner main capacity --disks hdd --mixes dense --machines 10 --gene-sites 10000 --genes 8 --genome-sites 1000000 --slowdown 5 --seconds 60 --warmup-seconds 50`, with genes of 25
samples in place of 100. That is the load of each disk among 40, for a quarter of the CPU time. The 6 cores were shared, at load averages of 125 to 600, and the busiest disk was saturated.
No query failed or was wrong.

| Build | Queries/s | p95 of genes; genomes; lookups, s |
|---|---|---|
| Before; the second run got only 2.2 cores | 5.56; 3.94 | 74; 40; 66 and 68; 40; 44 |
| Served requests withdrawn | 7.56 | 120; 54; 43 |
| … and the link rule; the second run also has the bulk rule of [fairness.md](fairness.md) | **11.0; 10.6** | 35; 21; 44 and 35; 17; 43 |
| All changes, without slow-disk avoidance. Another run got only 2.1 cores | 11.4; 5.6 | 37 (p99); 16; 42 and 74; 52; 38 |
| … without merged reads | 5.73 | 64; 40; 70 |
| … with the settings for flash in place of the disk model | 6.63 | 68; 36; 84 |
| … with `--position-fields GT`, whose store has 0.68 of the bytes | 4.35 | 102; 52; 50 |

So the changes about double the capacity. Merged reads give 1.9 times, the disk model 1.6, and the second copy of all fields 2.5. The cores were saturated in most runs, which may overstate each of these.

- **The warm-up matters.** With `--slowdown 8 --seconds 50 --warmup-seconds 24`, most queries were each user's first, and two stores gave only 4.66 for 4.53 and 4.80 for 3.68.
- **Site chunks.** In `disk-share` of genomes on 40 SSDs, the mean disk's utilization over the busiest one's rose from 0.61 to 0.89. The second run was CPU-bound, so its share, 0.47 for
  0.56, shows no gain; with the busiest disk saturated it would be 0.75. Scans of different parts of a batch may now choose different copies, and so cache both.
- **Slow-disk avoidance does not explain** the fall from 8.1 to 6.4 in [merged-reads.md](merged-reads.md). Turning it off changes 4 to 8%, about the noise. In the trace above nothing moved, and all reads of the other layout took 1.8% of the
  disks' time. Those runs had a warm-up of a sixth of a gene's latency. On the 10 machines, of which 2 hold few position-major tiles, genes read a tenth of their tiles from the other layout.

## Each earlier change by itself

`runner main kill --disks hdd --genes 8 --gene-sites 5000 --genome-sites 2000000 --slowdown 3 --rate 1.22 --seconds 40`, in the full mix on 40 machines, with one mechanism turned off in each run.
The cores were shared, so the counts mean more than the p95 of 7 to 27 queries.

| Turned off | Disks busy | Seeks | Scans' disk MB | Node core-seconds | p95 of genes; lookups; sparse forms, s |
|---|---|---|---|---|---|
| Nothing, in the first and the last run | 28%; 26% | 12,200; 11,500 | 537; 546 | 29; 25 | 3.6; 2.5; 2.6 and 3.7; 2.4; 1.4 |
| Sparse chunks | 48% | 15,800 | 2,582 | 42 | 3.5; 2.3; 4.3 |
| The disk model, by the settings for flash | 30% | 14,600 | 394 | 27 | 4.1; 2.2; 1.4 |
| Merged reads | 26% | 11,300 | 530 | 25 | 3.5; 2.3; 1.4 |
| Demanded builds | 25% | 10,800 | 587 | 24 | 3.4; 2.2; 1.8 |

Sparse chunks save 44% of the disks' time, and the disk model 9%. At this load the other two change nothing: few reads are queued together, and so small a store is soon rebuilt anyway.

## Maintenance beside saturating scans

On that store, with `--mixes dense --slowdown 6 --seconds 50 --warmup-seconds 10` and saturated cores, one run each: `transposition` got 4.1% of the disks' bandwidth for a target of 5%, and `rebuild`
2.6%. Both had under 75 MB to build, about 2 MB for each disk. The scans had not reached a steady state in the paused half, so these runs do not show the throughput that they keep.

With 3 machines killed, `status` counted from `38.3 MB of 241 MB built; 12 s remaining at 18.2 MB/s` on. It omits the time while no transfer runs.
