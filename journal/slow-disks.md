# Slow disks

## Problem

`runner main --machines 24 --racks 8 --batches 12 --genes 12 --gene-sites 5000 --genome-sites 1500000 --processes 6 --slowdown 2
--seconds 30 --warmup-seconds 8 --rate 2.5 --mixes dense`, on SSDs and 4 shared cores that were 66 to 94% busy. The figures are the slowest
of 35 genes and of 32 lookups, in seconds. No query failed.

| Build | Healthy | Killed | Slow disks | Paused | Rack | Lag |
|---|---|---|---|---|---|---|
| Before these changes | 6.9; 2.9 | 37; 40 and 36; 41 | 38; 52 and 35; 54 | 34; 40 | 21; 27 | 6.7; 2.9 |
| … with `background_share` 0.8 | | 35; 40 | | | | |
| A first version of the rules below, without the nodes' disk model | 6.1; 1.8 | **39; 44** | **56; 66** | | | |

The last row's nodes reported only a short-term rate and no slowdown. One query of its warm-up had 52 hedges, so healthy disks probably counted as
slow; that was not confirmed.

With machines killed, scans read 2.3 times their healthy bytes, and maintenance wrote only 39 MB in 30 s. Stripes with a margin of 1 rebuilt their parity at once,
in the same jobs as the chunks that scans lacked.

## Decisions

None has been measured by itself. Sparse chunks leave a slow disk with its secondaries.

| Rule | Reason |
|---|---|
| Repairs have only the limits of each node | 40 transfers use a tenth of 400 nodes. First builds keep that limit, so that a new batch writes to at most 80 machines |
| A disk is slow relative to the median | A slowdown that all disks share leaves no better source |
| Responses of slow disks are not part of the p90 latency | 3 of 24 disks are over a tenth of the requests, and so delay their own hedges |
| Secondaries leave a slow disk | Those of a dead node are rebuilt |
| Data chunks are repaired before parity, in a job of their own, unless the margin is 0 | A job publishes its chunks together |
| Leaving a slow disk needs no tokens for 4 machines, as any large gain | The first version had no bound, and up to half of the disks can be slow relative to the median |
| A client probes a node whose request is late | A queued request reports the slowdown only with its response |
| A parity decode omits its check if only a slow disk could supply it | So it does with a dead disk or a straggler. The records' checksums then refuse wrong parity |
| Short decodes overtake long ones | Several small queries took 37 to 39 s and ended together. The decoder's queue is the suspected cause |

A node whose threads lack CPU time for 2 s on end can count as slow too, if 1 MiB then takes it 15 ms. Scans gain from avoiding it, and a move deletes
nothing before its replacement exists. In three traced runs at load averages of 100 to 200, each moved 59 or 60 gene tiles, which is what the 3 slow disks held.

**Rejected:** a larger share for all maintenance. It wrote 6 times the bytes, but raised the median gene from 5.6 to 19 s, and left the slowest as it was.

**A busy virtual disk** often takes a few milliseconds for several requests in a row, and a node with only tiny chunks fits a rate of about 13 MB/s to
its single pages. By reasoning, not by a failed run, both would have made scans leave healthy nodes. So the comparison of rates also needs a page to take 4
times as long, and a sparse read or a parity decode leaves a slow disk only if its own read would take 30 ms there.

## Measurements

`runner main slow-disk --disks hdd --genes 8 --genome-sites 4000000 --slowdown 2 --rate 1.83 --seconds 25 --warmup-seconds 6`, in the full mix, on 8 saturated cores.
One run each; the figures are p95 in seconds, which is nearly the maximum. "After" also has [demanded builds](demanded-builds.md) and [merged reads](merged-reads.md).

| | 7 genes | 5 genomes | 13 lookups | 26 sparse |
|---|---|---|---|---|
| Before | 20.4 | 6.0 | 34.5 | 2.72 |
| After | 4.93 | 1.49 | 1.91 | 2.45 |

In the earlier, traced runs on another store, the leader saw the slowdown after 2 to 3 s, and half of the tiles had moved after 5 to 6 s. The slow disks stayed 97% busy, and a transposition that
read one of them held its stripe for 8 to 11 s. Not measured: a disk that is slow only at times, its return to service outside the simulation, and SSDs.

## Independent check

A model that wrote none of this ran 6 clients of `view`, `count` and `calls` on 14 machines with emulated HDDs and caches of 1 MiB. It made 3 disks
10 times slower, and after 50 s killed 3 other machines. All 1,490 answers equaled the healthy ones, and no query failed. The slow disks lost all their
secondaries and sparse chunks at a constant margin of 4. After a withdrawal and the recovery, both layouts equaled bcftools.

By reading, a move cannot reduce the machine or rack margin, and [merged reads](merged-reads.md) give each extent its own pages and error. One check is
weaker, as the table says: a parity decode omits its extra source if that is on a slow disk. The run did not count merged reads, and damaged no parity.
