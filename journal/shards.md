# Shards

## Problem

One client is bound by its link and cores long before a cluster's disks are. Tasks of a batch system start hours
apart and do not talk to each other, yet each row must be in exactly one shard, even if a batch is committed or
withdrawn between them.

## Boundaries

| Option | Outcome |
|---|---|
| Equal shares of the contig lengths | Stable, but an exome, a gene panel or one chromosome leaves most shards empty |
| The site spans of the scan's own manifests | They change with a withdrawn batch, whose manifest is deleted |
| Exact row counts from the site chunks | Each shard would read every batch's positions |
| A histogram of site spans, stored in the freeze | Chosen. At most 8,192 intervals and one per contig |

The client weighs the query's regions by the histogram, so shards of a gene or of an exon list are balanced too.
In `Shards.HaveSimilarSiteCountsAtUnevenDensity`, where the density varies 300-fold, 16 shards are within 5% of
their mean. Sites that cluster inside one site group's span are not seen, so small stores balance worse.

A freeze of release 0.1.0 has no histogram, and gets one from its remaining batches per request. Writing one
during the upgrade would need a new catalog event for an old freeze; the digest already shows the rare mismatch.

## Rows on a boundary

A shard scans its part of the regions, and drops the rows that start before it. Region scans already read the
context of their edges, so derived calls equal those of the whole scan. A deletion that starts between two regions
could be lost, if it started in one shard and reached a region only in the next. Each boundary therefore directly
follows a selected position, which such a row must cover.

Wrong first version: contigs that only a withdrawn batch defined were dropped before the cut, which moved every
boundary. They are now dropped after it.

If the withdrawn batch had set the order of the contigs, shards still had each row once, but their concatenation
was no longer in the order of a whole scan. That is fixed as [W50](bugs/W50-shard-order-after-batch-withdrawal.md).

## The digest

`count` formats its header before its scan has a snapshot, so the digest comes with the histogram. It is fetched
again once the snapshot is pinned. Withdrawals are never undone, so two equal values are also the snapshot's.

## Throughput

The runner's `shards` scenario times one `view -Ou` of 2.5 GB on one client and on N, each with one thread. These
figures are from an `-O1` build on one machine with a load average of 60 to 90, as the median and the worst of 3 runs.

| Clients | Disks | One client | Sharded | Bound | Bound ÷ sharded |
|---|---|---|---|---|---|
| 16 | 12 at 8 MiB/s | 4.69 s | 4.79 s | 3.82 s, the disks | 0.80, 0.78 |
| 4 | 8, uncapped | 1.75 s | 0.58 s | 0.44 s, the clients | 0.82, 0.64 |

One client already reaches the capped disks' rate, so the first row shows what sharding costs there, about 2%. The
largest of 16 shards was 5% above the mean.

Wrong first version: the timed runs piped their output through a checksum in Python, and 4 shards took longer than one
client. The records are now compared in two untimed runs, and the timed ones compare their cell counts.

## The cause of the miss

With 3 batches on 12 disks, one client reached 0.75 and 16 shards 0.76. The busiest disk had 5.6 s of the reads against a mean of
4.5, and the scan took 5.9 s: a store of 129 chunks has too few to balance the position-major ones.

`runner shards --machines 12 --disk-rate 16 --batches 25 --samples 1024 --sites 32000 --users 1`, at c553315 on a machine that
was about 85% idle, gives 0.86, 0.84 and 0.85. The disks need 7.5 s, and the shards 8.8. Each shard is one window, so it decodes only after its
last read. The shards also receive 1.2 times the cells' bytes, for the pages and units at their edges; the nodes read those once.
