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
