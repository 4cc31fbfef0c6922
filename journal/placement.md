# Placement

## Problem

A region scan reads one position-major chunk per sample group and batch, and ends when its busiest
server does. A sample scan does the same with one sample group's sample-major chunks. Placement has
to spread both, keep disks even, and keep each stripe's margin, at 12 M chunks.

All figures come from `fidelis-simulate-maintenance`, which drives the real scheduler without I/O.
"Region" and "sample" are the busiest node's bytes ÷ the mean, computed from the stripe records and
not from the placer's own model. "Disk" is the largest deviation from the mean. Times are CPU time on
a machine with a load of 10 to 70 from other work.

## Chosen: one greedy cost

`cost(node) = bytes of the same scan on the node ÷ chunk size + stored bytes (see the last section) ÷ max(3% of the mean, 2 chunks)`,
among the machines that keep the margin. For a position-major chunk, "the same scan" is the overlap
with every interval of every batch.

| Machines, batches, chunks | Region | Sample | Disk | Time per chunk |
|---|---|---|---|---|
| 400, 25, 2.4 M, each batch by itself (`--spread-across-batches 0`) | 2.33 | 1.46 | 0.0% | 8.3 µs |
| 400, 25, 2.4 M | **1.34** | 1.46 | 0.1% | 7.6 µs |
| 1,000, 125, 12.1 M | 1.24 | 2.07 | 0.0% | 22.5 µs |

The sample figure is granularity: 570 chunks on 400 nodes cannot do better than 1.40, and on 1,000
nodes 1.75.

Loads are kept per exact interval. Fixed genomic bins would be faster, but no width suits both 5 Mb
tiles and the 10 kb tiles of a small store, so they were not built.

## Each term by itself

24 machines: `--batches 5 --sample-groups 16 --site-groups 60`. 400 machines: `--site-groups 20`.
Both with `--schedule-transposition`, one constant changed per row.

| Variant | 24: region, disk, margin | 24 after losing 3: region | 400: region, disk |
|---|---|---|---|
| As chosen | 1.25, 0.3%, 4 | 1.26 | 1.39, 0.9% |
| Disk term only breaks ties | 1.25, 1.6%, 4 | 1.28 | 1.33, 2.8% |
| Disk term 20 to 30 times stronger | 1.45, 0.2%, 4 | 1.42 | 1.60, 0.3% |
| Secondaries always outside the stripe | **2.27**, 4.9%, 4 | 3.04 | 1.39, 0.9% |
| Secondaries anywhere but on their primary's machine | 1.23, 0.3%, **3** | 1.21 | 1.39, 0.9% |
| Always wait for the best node when it is busy | 1.25, 0.7%, 4 | 1.25 | 1.39, 0.9% |
| Always take an idle node | 1.27, 0.6%, 4 | 1.31 | 1.39, 0.9% |

- **"Outside the stripe" is wrong on a small cluster.** With 24 machines only 4 are outside, and they
  take a stripe's 17 secondaries. It is also unnecessary. Four machines take four slots only if those
  slots hold each other's secondaries, so it is enough to avoid the parity machines and cycles of up to
  4 slots. That gives a margin of 4 from 7 machines up, where the design expected it from 37.
- The disk term costs 0.06 of region balance at 400 machines. It stays, because it keeps disks far from
  the point at which rebalancing rewrites data.
- **Wrong guess:** I expected that taking any idle node, to keep transfers running, would ruin the
  spread. It costs 0.05 at most.
- **A wrong first simulation** gave 1.52 against 2.45. Its intervals varied from nearly 0 to twice the
  mean length at equal bytes, so single dense chunks set the maximum. Real batches have about equal
  bytes per base at one position.

## Rebalancing

Chunks move only from above the mean to below it, so none moves back. The first version took any such
move that did not worsen a scan. It spent its budget on the first stripes that it visited. Now
successive passes require that the source holds 4, 3, 2 and 1 more chunks of the same scan than the
target, and a last pass takes anything.

| Growth | Version | Chunks moved | Region | Sample | Disk |
|---|---|---|---|---|---|
| 21 to 36 machines | First | 4,355 | 1.92 | 1.83 | 2.5% |
| | Passes | 4,367 | 1.48 | 1.34 | 2.7% |
| 397 to 497 machines | First | 24,960 | 1.71 | | 2.8% |
| | Passes | 25,102 | 1.46 | | 3.0% |

## Balancing each layout by itself

On 24 real machines, concurrent region scans reached only 0.87 of the disks' cap with a read
amplification of 1.056. The busiest node sent 1.11 times the mean, and the least busy 0.83: the disk
term had evened out the sum of both layouts and parity, and a scan direction reads only one layout.
For a tile, the term now counts twice the node's bytes of that chunk's layout.

| Machines, batches, sample groups, site groups | Position-major, busiest ÷ mean | Sample-major | Disk | Region |
|---|---|---|---|---|
| 24, 3, 8, 17 | 1.107 → 1.043 | 1.131 → 1.031 | 3.2% → 3.2% | 2.04 → 2.06 |
| 400, 25, 16, 14 | 1.199 → 1.058 | 1.378 → 1.040 | 3.1% → 5.7% | 2.08 → 2.13 |
| 400, 25, 78, 20 | 1.026 → 1.015 | 1.134 → 1.004 | 0.9% → 1.6% | 1.39 → 1.39 |

**That version was wrong on 400 real machines.** 25 concurrent ingests left the disks uneven enough to
start a rebalancing, which evens out totals and so unbalances the layouts. Each later batch then
went to the nodes that were short of one layout, unbalanced the totals again, and about 300 chunks
(0.9 GB for a batch of 3.7 GB) were moved after it. The term is now the node's total plus its bytes
of the layout. For 400, 25, 16, 17 the simulation gives 1.066, 1.041 and disks within 3.3%, against
1.050, 1.028 and 4.2% with the layout alone. Rebalancing still ignores the layouts: after 10 machines
join, the position-major figure is 1.20.

## A hot region's busiest node

On 400 real machines it sent 1.99 times the mean. The region had 400 tiles on 394 nodes, so some node
had to hold two: no placement reaches 1.5 at one tile per node. Neither does a choice of source. The
other layout of a doubled tile is on a node that has a tile of its own, and costs up to twice the bytes.
Cache replicas could split a tile's readers, and were not built: the design's store has 1,975 tiles per
region, 5 per node.

Two defects did show above that floor:

- A slot recorded only its site group's largest span. In a small store a group covers several contigs,
  and the others were placed blindly. A slot now records up to 24 spans.
- The cost was a node's mean overlap with the tile. Where batches' boundaries differ, a node could hold
  three tiles at one position and none beside it. A sweep now finds each node's densest position.

400 machines, 25 batches, `--schedule-transposition`. Region, then position-major and sample-major
bytes, each as busiest ÷ mean:

| Peak's weight; weights of the disk and the layout | 16 sample groups × 14 site groups | 32 × 14 | 78 × 6 |
|---|---|---|---|
| 0; 1, 1 (before) | 2.11, 1.072, 1.069 | 1.81, 1.048, 1.028 | 1.39, 1.039, 1.029 |
| 0.9; 0.1, 0.5 | 2.07, 1.054, 1.034 | 1.55, 1.037, 1.020 | 1.33, 1.091, 1.018 |
| 0.75; 0.2, 0.6 | 2.08, 1.064, 1.035 | 1.55, 1.029, 1.022 | 1.28, 1.055, 1.019 |
| **0.6; 0.3, 1.1** | 2.08, 1.058, 1.037 | 1.56, 1.029, 1.021 | 1.37, 1.045, 1.018 |

Probing 8 or 16 positions instead of the sweep gave 1.65 and 1.61 in the middle column, with more work.
The third row is better for regions, but with real processes it left a node with 18 secondaries where
the mean was 15.1, and the next restart moved 1% of the store. With the last row the most was 17, and
disks were within 0.97 to 1.04 of the mean. With real processes, 400 nodes and 64 sample groups, the hot
region's busiest node sent 1.24 and 1.23 times the mean in two runs.

"Outside the stripe" now starts at 100 machines, not 37. On 48 it excluded 20 nodes for each tile, and
the last tiles of a position could not reach the nodes that lacked one.

## Concurrent ingests

Each coordinator placed stripes from its own view, which lacked the others' unrecorded stripes and kept
only 32 of its own. 25 ingests have up to 150 under way, 7 chunks per node of 400, and all coordinators
filled the same gaps. That is the likely cause of the 1.19 for genome scans on 400 real machines; it was
not isolated. The leader now places all stripes, and keeps an unrecorded one until its attempt ends.

## An ingest never starts a rebalancing

A threshold alone cannot promise that. The disks are now examined only after a change of the nodes, a
repair or an election, and the threshold is three chunks, one per class. With real processes on 400
nodes, 17 and 25 concurrent ingests moved no chunk.

Rebalancing now first makes the moves that also even out the chunk's layout. After 10 machines join 397
(16 × 14), the position-major figure is 1.09 instead of 1.20.

## Site chunks are a class of their own

They were balanced with the parity, by the disks' totals. Being small, many gathered on each disk that
lacked one tile, although every cold sample scan reads all site chunks of its batch. They now even out
their own bytes, and the disk term counts in typical chunks. With real processes, 400 nodes and 17
concurrent ingests, at a mean of 0.72 chunks of each kind per node:

| | Most primaries on a node | Most replicas | Nodes with 11 or 12 sample-major tiles | Disks ÷ mean |
|---|---|---|---|---|
| Before | 4 | 6 | 371 | 0.95 to 1.08 |
| After | 2 | 3 | 400 | 0.95 to 1.06 |

Its effect on throughput was not isolated.

A higher weight for the layout was simulated and rejected, because regions lose more than it gains.
Region, then position-major bytes, as busiest ÷ mean:

| Machines, batches, sample groups, site groups | Weight 1.1 (kept) | 2.2 | 4.4 |
|---|---|---|---|
| 24, 1, 16, 18 | 1.57, 1.082 | 1.57, 1.073 | 1.57, 1.080 |
| 400, 25, 32, 14 | 1.56, 1.029 | 1.60, 1.029 | 1.88, 1.028 |
| 400, 25, 78, 6 | 1.37, 1.045 | 1.40, 1.031 | 1.45, 1.029 |
| 1,000, 42, 16, 18 | 2.13, 1.096 | 2.80, 1.075 | 3.05, 1.064 |

## Rebalancing after a fault

On 400 real servers over 1,200 chunks moved after two faults, although three servers held 190. A returned machine is
empty once its chunks have been rebuilt, which starts a run. The run then lasted until *every* disk was within 3%, while
placement leaves up to 8% without starting one. So it also evened out the other 397, mostly with small chunks.

The simulation had missed it, because its tiles were of one size and its disks within 3%. With uneven tiles and a biased
ingest it shows the effect, though the real store's own sizes were not replayed. Now a move needs a source or a target
that has been beyond the starting threshold. `--sample-groups 16 --site-groups 28`, about 187 chunks lost:

| `--min-tile-percent`, `--placement-bias` | Disks after the ingest | Moved after repair and return: before | Now | Disks then: before | Now |
|---|---|---|---|---|---|
| 100, 0 | 2.2% | 213 | 184 | 2.4% | 2.7% |
| 30, 0 | 2.5% | 353 | 260 | 1.1% | 3.5% |
| 30, 3 | 5.7% | 393 | 173 | 2.0% | 5.7% |
| 10, 4 | 8.5% | 736 | 234 | 4.3% | 7.9% |
| 10, 6 | 13.3% | 893 | 344 | 2.8% | 7.7% |

The price is that disks keep the imbalance of their ingests. A returned machine's old copies are still deleted and then
replaced by moves; adopting them instead was not built.

The repair limits afterwards, from `bench/maintenance_traffic.py --batches 3 --sites 200000 --users 24 --seconds 12
--limits on --ingest-option=--extent-size=8K`. One run each, at `-O1` and a load average above 100, so the last column
is noisy. The simulation of 400 machines and 242,000 chunks had at most 80 sources, and moved 1,815 chunks for 1,817 lost.

| Machines, MiB/s a disk | Sources per data chunk | Sources at once | Read ÷ lost | Scans kept |
|---|---|---|---|---|
| 40, 2 | 1.36 | 77 | 2.80 | 0.80 |
| 120, 1 | 1.13 | 69 | 2.66 | 0.89 |

Read ÷ lost misses 2.5, as it did before on 100 machines. By arithmetic, a lost parity chunk reads 17 others, which gives
2.3, and so does a tile that loses both layouts, which is likelier on few machines.
