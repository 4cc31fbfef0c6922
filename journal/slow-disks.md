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
read one of them held its stripe for 8 to 11 s. Not measured: SSDs.

## The first seconds of a slowdown

In the main benchmark, a genome's p95 with slow disks was 0.8 to 4.7 s, against 0.37 with the machines killed. That p95 is the slowest of 8 genomes, and the
seed starts one of 10 samples 0.14 s after the disks slow down. The records of those runs were not kept, so this is inferred from their arrival times and from traces
of every disk read and source choice on a smaller store (40 machines, `--genes 6 --genome-sites 3000000`, 5 shared cores):

| Finding | Figures |
|---|---|
| Once a disk is known to be slow, genomes avoid it. The first guess, that the cost model keeps them there, was wrong at this load | From 5 to 30 s after the slowdown, the 3 disks served 1 of about 4,900 scan reads |
| They stay busy with other work | The fullest was 93% busy. Maintenance's reads took 16 to 27%; the rest is inferred to be writes, mainly of the ingest, whose placement ignores slow disks |
| A node reported a slowdown only after 4 slow transfers had ended | 1.4 to 1.5 s with `--slowdown 3`. The other source then took under 0.1 s for most tiles |

In [a patch](experiments/pending-transfer-slowdown.patch), a rotating disk's slowdown therefore includes its pending transfer and the consecutive slow ones before it, once they total 250 ms. Flash disks are left out, since their
requests are short, and such a delay is more often a thread without a CPU.

Each run below has 6 genomes of 10 samples, each 0.14 s after 3 further disks slow down for 5.5 s, with `--slowdown 3` and paused maintenance. The builds alternated, at load averages of 28 to 307.

| Build | Median s | Slowest s | Median s until a node reports it | Disk MB |
|---|---|---|---|---|
| Before | 2.23; 2.23; 2.13 | 3.34; 3.53; 3.20 | 1.42; 1.44; 1.50 | 123; 122; 135 |
| With the pending transfer | 1.36; 0.82; 1.92 | 1.67; 2.70; 3.38 | 0.88; 0.76; 0.90 | 136; 140; 141 |
| … compared with the slower of the recent and long-term speeds (the patch) | 1.31 | 2.63 | 0.88 | 134 |
| The second row with [4 times the probes and no cost check before a hedge](experiments/earlier-slow-disk-hedges.patch) | 1.21 | 4.26 | 1.07 | 138 |

**The median falls by about 40%, but the slowest genome is not reliably faster, and equal disks once counted as slow (below). So none of these was adopted.** Most of the slowest reads were never hedged.
In the one traced to its end, 3 disks of the previous round still reported a slowdown 4.5 s after their recovery, since an idle disk is measured for only 5% of the time. They
probably used up the scan's 4 exemptions. A refused connection is known at once, so in its first second a slow disk remains worse than a dead one.

## Tests by another model

On 40 real servers with emulated HDDs and an ingest, no answer was wrong and no query failed.

| Case | Result |
|---|---|
| 3 disks alternate between slow and healthy for 39 s; 72 queries | They had their secondaries back 12 s after the last slowdown. Found [H111](bugs/H111-rebalancing-refills-a-slow-disk.md), whose fix has only unit tests |
| Rolling restarts beside 2 slow disks; 51 queries | Restarts of 2 to 10 s caused 10 repairs, presumably by the shortened grace period |
| Margins, sampled every 3 s | In the alternating run, the margin fell from 4 to 3 only while a new batch lacked its second layout |
| Equal disks, 66% and 63% busy, before and after the pending transfer; 111 queries each | No disk counted as slow. Degraded reads were 0.2% and 0.01% of the disks' pages |
| All disks become 6 times slower | Up to 17 counted as slow, for under 1.3 s. Nothing moved, and 1.2% of the pages were degraded reads |
| **Equal disks, 89% busy, with seeks of 80 ms, 6 s after the start** (the second build above) | **Up to 38 of 40 counted as slow, for 5 s, and 20% of the pages were degraded reads.** The nodes had not yet measured their rates. Nothing moved. The third build is meant to lessen this, but neither it nor the first was run so |

With wrong parity under valid checksums, on 10 servers, 352 queries had no wrong answer. With 3 more chunks of the stripe on slow or dead disks, 4 of 132 failed with
`tile record checksum mismatch`, although waiting for a slow disk would have succeeded. No repair started in the 6 runs with maintenance in which all nodes were up.

## Independent check

A model that wrote none of this ran 6 clients of `view`, `count` and `calls` on 14 machines with emulated HDDs and caches of 1 MiB. It made 3 disks
10 times slower, and after 50 s killed 3 other machines. All 1,490 answers equaled the healthy ones, and no query failed. The slow disks lost all their
secondaries and sparse chunks at a constant margin of 4. After a withdrawal and the recovery, both layouts equaled bcftools.

By reading, a move cannot reduce the machine or rack margin, and [merged reads](merged-reads.md) give each extent its own pages and error. One check is
weaker, as the table says: a parity decode omits its extra source if that is on a slow disk. The run did not count merged reads, and damaged no parity.
