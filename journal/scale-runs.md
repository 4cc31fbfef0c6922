# Runs on 24, 400 and 963 real machines

All servers have 1 core and all clients 8. Disks are capped by the host. Traffic passes through
tunnels that use the machines' own cores: a client received 181, 179 and 205 MB/s of plain TCP from
400, 20 and 400 senders. Every run is a single run, and every answer was checked.
`docs/performance.md` has the final figures; this file has the path to them.

## T2 on 24 machines

| Step | Cap | Region: useful ÷ cap, amplification | Genome |
|---|---|---|---|
| First run: 4,000-site genes, tiles of 64 samples | 32 MiB/s | 0.84, 1.135 | 0.25, 1.25; clients at 7.3 of 8 cores |
| Smaller tile indexes, joined spans, 9,000-site genes | 16 MiB/s | 0.87, 1.057 | 0.64, 1.041; clients at 7 cores |
| Each layout balanced by itself (`placement.md`) | 8 MiB/s | 0.935, 1.058 | 0.96, 1.041 |

The steps also changed the cap, so they do not isolate each gain. The cap was lowered because one
sample's rows cost a client 160 to 210 ns each, so 24 client cores could not keep up with more.
`dd` with direct 1 MiB reads gave 32.7 MB/s under the 32 MiB/s cap, but only 6.4 MB/s under the
8 MiB/s cap, where the scans read 8.3. Ratios are therefore taken against the cap.

With 32 MiB/s and 150 requests a second (`dd` gave 152), regions reached 0.70 and genomes 0.33, at
206 and 105 kB a request. That used the default geometry and node settings; the rotating-disk
settings need a store many times larger than this one and were not run.

## Faults on 24 machines

The fault suite's recorder ran for 190 s with ingests and withdrawals, through: power loss on 3
machines, one of which returned empty; a partition of 3 voters; a one-way partition; a pause; power
loss on all 24; and power loss on 3 voters that all returned empty. 1,200 scans, 74 ingests and 37
withdrawals: none failed and the checker found no violation. The slowest took 8.1 s.

## Congestion collapse on 400 machines

Half of saturation, no fault. In each of four runs, one client in 30 never finished. Its stacks showed
29 scans running and whole-chunk recoveries under way. A region scan had requested all of its 458 MB
at once. When several overlapped, connections starved for more than 4 s, healthy nodes counted as
failed, and the parity reads kept the link full. The guard against believing more than 3 silent
machines did not help, because the transport's own timeout reports a failure and not a silence.
24 machines never showed it: their regions are 9 to 27 MB.

Wrong guess: that a wake-up was lost in the block window, which had just been changed.

The fix bounds the bytes that a process has in flight at 128 MiB, shared equally by its scans. A
bound of 64 MiB was rejected by arithmetic: 30 clients would then keep about 4 requests at each disk,
too few to hide uneven queues.

| Healthy, 26 queries/s | Clients that finished | Lookup p50, p99 | Genome p99 | Region p50, p99 |
|---|---|---|---|---|
| No bound | 29 of 30 | 0.35 s, 15.6 s | 12.2 s | 4.5 s, 29.2 s |
| 128 MiB | 30 of 30 | 0.38 s, 2.7 s | 2.1 s | 4.0 s, 16.7 s |

The fault runs before the fix are not valid T1 figures. They lack 2 to 4 collapsed clients, and the
healthy p99 was so inflated that the ratios came out at 0.54 to 0.65. Their p50 for all classes was
0.63 s healthy, 0.77 s paused, 1.02 s partitioned and 1.20 s destroyed; no finished scan failed.

What is left of the tail is the client's link, which four users share: saturation was 52 queries/s,
with the clients at 165 MB/s each. The other part is planning, which stalled for up to 3.3 s after a
voter was destroyed.

## A scan's memory limit decides its amplification

One region across 400 tiles, through the CLI:

| `--memory-limit` | Requests | Read ÷ useful | Seconds |
|---|---|---|---|
| 64M | 13,864 | 2.10 | 7.8 |
| 256M | 7,544 | 1.58 | 5.8 |
| 1G | 3,271 | 1.24 | 4.5 |
| 4G, the default | 1,270 | 1.075 | 4.1 to 5.4 |

Each window reads its boundary pages again, for each field of each tile. Keeping those pages removes
that; it was built later ([single-scan.md](single-scan.md)). The first T2 run on 400 machines had a limit of 1 GB, and gave 0.89 for
regions at an amplification of 1.17, and 0.66 for genomes with 720 scans at a time.

## Hot region on 394 machines

81 scans of one region read 449 MB from disk with shared reads and 37,123 MB without. Three other
clients ran lookups and GT regions beside 81 looping scans: p99 0.63 s alone, 4.0 s without sharing,
and 15.8 s with it. That last figure is a scheduling mistake: those clients started 10 s late, and
every node was restarted for the next phase before they ended. The only two queries over 1.5 s arrived
0.4 and 0.9 s after the restart began. The 76 that arrived in the 13 s of hot load before it had a
maximum of 0.56 s.

The same overrun spoiled a repeat of T2 on 394 machines with the default memory limit: the clients'
windows did not overlap, so it gave no figure.

## Rebalancing after each batch

See the end of `placement.md`. On this store 417 chunks were moved after the load, and 220 to 310 after
each later batch.

## Where a region scan's client time goes

A profile of 60 region scans of 2,048 samples, on a loaded machine, without the driver's later check:
the codec about 57%, the kernel 15%, TLS 8%, checksums 7% (pages and the driver's), and the allocator
5%. That is 80 M cells per client core-second. With mimalloc's decommit turned off it was 96 and 96
against 78 and 83. It stays on, because it is what returns a finished scan's memory.

## 1,000 nodes on 963 machines

30 batches were ingested at once, with `maintenance.max_transfers` raised from 40 to 400 to save time.
The catalog stopped answering for minutes: the voters have one core each, and the one inspected had a
load average of 12. The leader could not publish its transfers, and 3 of the 30 ingests failed with a
clear error. They succeeded when repeated, and the cluster recovered by itself. Whether the transfers or
the 1,000 heartbeats a second were the cause is not known; the default limit was not tried at this size.

Regions then reached 2,429 MB/s, 0.77 of 1,000 × 3 MiB/s, with no failed scan. The disks' counters and
the moment at which the last caps took effect were not read. The machines were released before the
genome run had been checked: the 8 clients that had finished read 38 MB/s each, and none of the 16,170
checked scans was wrong. Nor did this run confirm that the placement change ends the repeated rebalancing.

## After the second pass over the read path

Everything above is from commit 305747b or before. The runs below are at f78ff2c, unless stated.

### 24 machines

| Run | Region, 32 MiB/s | Genome | With 150 requests/s: region, genome |
|---|---|---|---|
| 09a1f5c | 0.95 | 0.46 and 0.50 at 32 MiB/s, bound by the clients; amplification 1.13 | 0.88, 0.45 |
| f78ff2c, another seed | 0.92 | 0.92 at 12 MiB/s; amplification 1.05 | 0.87, 0.43 |

The 1.13 came from false alarms of silence (`hedging.md`). In a profile of a client, a genome's 90 ns
per row went to the driver's checksum (16%), storing rows and their pointers (22%) and the kernel (12%);
the entropy stage was 3%. The second run's disk counters were not retrieved.

At 09a1f5c, partitioning 3 of the 24 at half of saturation, with an ingest, doubled the read amplification
to 3.1 and overloaded the cluster: p99 went from 1.1 s to 10.3 s. No scan failed.

The recorder ran for 165 s through: power loss on 3 machines, one of which returned empty; a partition of 3
voters from the other servers; a one-way partition of 3; a pause of 2; power loss on all 24; and power loss
on 3 voters that all returned empty. Of 1,014 scans, 59 ingests and 29 withdrawals none failed, and the
checker found no violation. The slowest took 9.3 s. An earlier run of the same schedule also had no failed
command, but its machines were released before the checker had ended, so it counts for nothing.

### 100 machines

25 batches from 4 concurrent ingests moved no chunk, and the busiest disk read 1.04 to 1.09 times the mean.
Regions gave 0.87 at 8 MiB/s, near the clients' links, and 0.89 at 6. That is about what the busiest disk and
an amplification of 1.06 allow.

T1 was 2.5, against 1.06 on 400 machines. That earlier figure was flattered by the clients' links. Here the
disks were the limit, and planning no longer stalled. Every slow query had a degraded read:

| With 3 destroyed | Slowest without a degraded read | With one | Mean MB read, without and with |
|---|---|---|---|
| One variant, all fields | 0.7 s | 4.1 s | 14, 20 |
| Exon list, all fields | 1.3 s | 11.2 s | 112, 155 |
| Region, all fields | 2.9 s | 10.5 s | 224, 232 |

The ingest was meant to span the fault, and ended a second before it.

### Why a few more bytes cost so much time

They all come from one disk, that of the lost tile's counterpart. On 400 emulated disks with the default
geometry, T1 was 14 to 18. A batch there has 3 or 4 tiles per sample group, so each counterpart serves
over a quarter of all queries, at up to 18 times the bytes, and its queue grows until the repair ends.

The test of that explanation was to cut the same cells into tiles an eighth as long, which spreads the
lost tiles' counterparts over eight times as many disks. T1 fell to 1.9. Saturation also fell, from 51 to 38
queries/s, so that run had a quarter less load. A full-size node has thousands of tiles, but a popular
gene's tile still has one counterpart, and only that node's cache protects its disk.

Not built, and the next things to try: rebuilding a position-major chunk at once and at scan priority when
degraded reads ask for it, instead of after a grace period and at the background share; and letting the
counterpart's node keep the decoded range. [tail-latency.md](tail-latency.md) continues from here.

## T9 with emulated disks: the benchmark was the bottleneck

`cluster_scaling` gave 0.99, 0.75 and 0.48 of the disks' bandwidth for regions on 24, 400 and 1,000 nodes.
The product's read path was not changed for the figures below; the benchmark was.

| Defect | Effect | Now |
|---|---|---|
| All scans ran in one process, which keeps 128 MiB in flight | About 700 requests of one tile each, so most of 1,000 disks were idle | A process per region scan. The bound stays: at 1 MiB a request it covers 128 real disks, far more than one link takes |
| 6 or 7 scans were prorated into the interval, although the last ones speed up when the load ends | 0.99 at 24 nodes, over what the disks can deliver | The disks' counters are sampled at both ends of the interval, over open connections |
| Queues at the busiest disk take many scans to build up | A short interval looks better than the steady state | The figure is also bounded by the busiest disk's time in the whole run |
| A sweep's stride of 1,000,003 samples was close to 39/50 of 4,352 | A partial sweep visited few sample groups: busiest ÷ mean 1.49, against 1.23 | The golden ratio |

Two wrong first versions: without read sharing, each of 400 genome scans read its site columns from disk
(busiest ÷ mean 1.6), and six genome processes each read every index (amplification 1.61 against 1.42).

| Nodes | Machine | Region: useful ÷ bandwidth; busiest ÷ mean; amplification | Genome |
|---|---|---|---|
| 24 | Load 150 to 400 | 0.863 and 0.864; 1.09; 1.07 | 0.67; 1.07; 1.40 |
| 96 | Load 160 | 0.84; 1.11; 1.07 | |
| 400 | Load 200, and 400 | 0.82 and 0.61; 1.14; 1.07 | 0.53 and 0.24; the client was short of CPU |
| 24 | Idle, 3 runs at 005c48b, beside the next row | 0.855 to 0.862; 1.09; 1.07 | 0.63 to 0.66; 1.07 to 1.12; 1.43 |
| 400 | The same | 0.77, 0.82 and 0.78; 1.08; 1.07 | 0.58, 0.59 and 0.61; 1.16 to 1.20; 1.43 |
| 1,000 | Idle, 3 runs at 4eb9071 | 0.83 to 0.85; 1.10; 1.07 | 0.57 to 0.62; 1.16 to 1.27; 1.38 |

The idle runs had `--seconds 15`. At 400 nodes the disks were only 82% to 88% busy with regions. The six
scans start together and may all pause between two rounds inside that interval; this was not isolated.

Most of the rest is the size of this store. A node has 11.5 tiles of a layout, so one tile more is 9%, and a
genome's 12 KiB extents cost 1.4 times their bytes in whole pages. At 1,000 nodes the disks were 99.6% to
99.8% busy with genomes. A store with 20 tiles of 128 KiB extents on each of 1,000 nodes would take 350 GB.

## T2 on seek-limited disks

The emulated disk adds 1/150 s to each request. The stores are models at an eighth of the documented
setting (512 samples by 4 MiB on a disk of 32 MiB/s): the disk has 4 MiB/s, and a read is an eighth as long.
The machine was loaded.

| Scan | Setting | Machines | Useful ÷ bandwidth | Busiest ÷ mean | Amplification |
|---|---|---|---|---|---|
| Region, 2.4 MB per tile | Windows of 64 seeks' bytes | 14 | 0.846 | 1.10 | 1.02 |
| | Of about 150, which hold the region | 14 | 0.874 | 1.10 | 1.02 |
| | The same, bounded by the busiest disk's time | 13 | 0.854 | 1.08 | 1.02 |
| | As the second row, with a `--memory-limit` of 4G, not 16G | 14 | 0.836 | 1.10 | 1.02 |
| Genome, 512 KiB extents | Short of CPU | 13 | 0.838 | 1.04 | 1.01 |
| | The same disk, 4 times slower in both limits | 13 | 0.890 | 1.04 | 1.01 |

The rows for 14 machines lack that bound, so they are up to 0.04 high. Seeks cost 5.5% of a region and 6.5%
of a genome, as the arithmetic in `docs/reference/ingest.md` predicts; the rest is 11 tiles per node. The former
advice of 128 samples per tile allows a region only 0.78, so it is now 512. A real rotating disk transfers
7 times as much per seek, and no geometry within the 4 Mi sites of a tile reaches 0.9 there.

Not solved: ordered output needs a window of every tile at once. With 1,000 tiles and the default limit of
4 GiB, a window has 256 KiB per tile in 5 fields, so a full-size region on rotating disks is bound by seeks.

## T8 on 400 emulated disks

`hot_region --machines 400 --batches 5 --samples 11520`, in the default geometry: 900 tiles per region, and 81
scans on cores of their own. The other users' p99 is a ratio to the same trace without the hot scans. Single runs.

| Further options, machine | Sharing | Disk ÷ region bytes; one scan's | Busiest ÷ mean | Others' p99; after the hot scans' warm-up |
|---|---|---|---|---|
| `--sites 22000 --genes 4 --disk-rate 4 --hot-cores 20 --rate 8 --warmup-seconds 10 --seconds 25`, idle | On | 1.06; 1.07 | 1.34 | 77; 54 |
| | Off | 87; 1.08 | 1.38 | 37; 32 |
| `--sites 8000 --genes 8 --disk-rate 0.5 --users 90 --hot-cores 6 --rate 2 --warmup-seconds 15 --seconds 60`, load 250 | On | 1.50; 1.53 | 1.36 | 7.5; 0.98 |
| The same with `--hot-cores 8 --warmup-seconds 10 --seconds 45` | On | 1.50; 1.53 | 1.36 | 9.7 |
| That store at 4 MiB/s, load 480 | On | 1.60; 1.53 | 1.63 | |
| | On, with caches of a tenth of a node | 6.7; 1.53 | 1.36 | |
| | Off | 124; 1.53 | 1.37 | |

- A gene of 1,000 sites costs one scan 1.53 times its bytes in whole units, so only the first store can meet 1.1.
- In the first row the other users waited up to 36 s, while the hot region took each disk about 0.4 s. They
  shared 12 cores with 400 nodes that sent 1.3 GB/s, which is the likely cause. It was not isolated, so that
  run does not show that the product protects them.
- In the third row the slow queries all arrived in the first 15 s, with the region's first read (about 1 s of
  each disk) and 32,000 TLS handshakes. The 78 later ones were as fast as without the hot scans.

## T1 on 24 real machines after the changes to the tail

Commit 6f84718; 24 one-core servers at 6 MiB/s with caches of 10 MB; 24 batches of 512 samples and 111,000
sites, 115 MB per server and layout; 40 users on one 4-core client. Saturation was 12.4 queries/s in a run of only
5 s, and the traces ran at 6.2 for 20 s. Three voters were destroyed a second into the window, during an
ingest, which committed after 36 s. No query failed, and every answer was checked. One run.

| Class | Mean MB read, healthy and with the fault | p99 ratio |
|---|---|---|
| Exon list, all fields | 111, 395 | 29 |
| One variant, all fields | 14, 54 | 23 |
| Gene, all fields | 38, 86 | 15 |
| All classes | Amplification 5.2, 13.9 | 31: 1.3 s, 40.6 s |

An eighth of the tiles lost their position-major chunk, and those reads cost up to 18 times as much. So the
bytes nearly tripled on seven eighths of the disks, half of saturation became an overload, and the queues grew
until the arrivals ended. No order of service can help that. It would need shorter sample-major segments, which
cost a genome scan, or refusing queries.

The healthy amplification deserves attention too: a lookup reads a block of 64 Ki cells and the cold indexes of
each tile, 14 MB for 40 kB.
