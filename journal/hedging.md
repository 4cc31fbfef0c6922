# Failure detection and hedged reads

## Problem

A paused or partitioned node sends no reset, so a read from it waits for the connection's 4 s
timeout. A slow disk delays every scan that touches it. Reading elsewhere fixes both, but here the
other sources are not replicas: a lookup from the sample-major chunk read 2.6 MB per tile against
73 KB, and a parity decode reads up to 18 times the range.

All figures are from 24 one-core servers with disks capped at 32 MiB/s and 3 eight-core clients
(3 batches of 384 samples and 2.04 M sites, tiles of 64 samples), with 120 users and the mixed
trace of `bench/loaded_store.py`. Every answer was checked, and no scan failed. Each row is one run.

## First version: a feedback loop

A node counted as failed after 150 ms of silence. A slow read was hedged after twice the 90th
percentile, from a budget of 5% that started with 32 MiB per client and ignored the other chunk's
index. It passed every test on one machine.

On real machines, a closed loop on a healthy cluster gave 16.5 queries/s, a read amplification of
18 and a p99 of 22 to 25 s. The first guess was the budget, but turning hedging off changed nothing.
The cause was the silence limit: on a full client link keepalives arrived after 200 ms, healthy
nodes counted as failed, and the parity reads filled the link further.

## Second version

- The silence limit is 3 typical latencies (the client's recent 90th percentile), from 250 ms to 3 s.
- A hedge needs the scan's other machines to have answered, waits longer the more it costs, and is
  charged its index and all parity sources. The budget is 2% and starts empty.

| Healthy, closed loop | Queries/s | Amplification | Hedges per query |
|---|---|---|---|
| First version | 16.5 | 18 | 9 for a lookup, 59 for an exon list |
| Second version | 111 and 137 | 1.6 | Under 0.4 in every class |

The two rules went in together, with the joining of spans (read-path.md) and smaller tile indexes.
Since disabling hedges alone gained nothing, the gain is attributed to the silence limit. The
remaining amplification is the rounding of exon lists and lookups to whole units.

## Three machines down

Open loop at 54 queries/s for 20 s, with the fault starting 4 to 8 s in and no repair. One client's
host slowed down fourfold during the series and collapsed before any fault (p99 49 to 54 s in the last two
runs), so the table has the other two clients: 727 queries of all classes.

| Fault | Version | p50 ms | p99 ms | Amplification |
|---|---|---|---|---|
| None | Second | 63 | 839 | 1.68 |
| Paused | Second | 309 | 21,747 | 5.24 |
| Paused | The client requests no gaps between ranges | 196 | 2,748 | 3.96 |
| Paused | The nodes read no gaps either (`disk_request_cost_bytes` under a page) | 233 | 1,896 | 4.34 |
| Killed | As the previous row | 160 | 2,187 | 3.93 |
| Partitioned | As the previous row | 318 | 2,547 | 4.33 |
| Partitioned | Final, with the nodes' default gaps | 147 and 154 | 1,869 and 1,709 | 4.07 and 4.17 |

- The client had joined ranges up to 16 KiB apart, as the nodes do. In a sample-major chunk that
  raised a degraded lookup from 7.4 MB to 11.8 MB, which took the disks past saturation. Only the
  node knows whether a gap is cheaper than a seek, so the client no longer requests gaps.
- With 3 machines down, a client with a full link still took a fourth for silent, and exon lists
  read 150 MB instead of 50. In the final version the machines that a scan is already avoiding
  count towards the 3 that may be believed, and unbudgeted hedges wait longer for a costly source.
- Paused, partitioned and killed machines now cost the same within the spread between runs. What
  remains is bytes, not detection. That led to two changes that these runs do not include: a sample's
  depth and likelihood fields share one extent, and lost position-major chunks are rebuilt after 10 s.

## Wrong parity

A range decoded from parity has no page checksum. Verifying the chunk's digest would read whole
chunks, 256 times the bytes of a sample. Instead a decode reads one chunk more than it needs (6% more
bytes at k = 17) and compares it, so that the scan can move to another source. For a stripe without
a spare chunk, the tile and site codecs gained checksums inside their records.

## Third version: silence is not latency

The silence limit was 3 typical latencies. Those include the disk's queue, during which a live node
sends keepalives, so on busy disks a paused node cost up to 3 s where a dead one cost nothing. The
limit now follows the silences that the client has seen.

Wrong guess: that three keepalive intervals, 120 ms, would then do as the minimum.

| Where | With a minimum of 120 ms | Change |
|---|---|---|
| 384 genome scans on 48 seek-limited emulated disks, with the client short of CPU | Amplification 1.52, and the busiest disk read 1.98 times the mean. One false alarm starts a parity decode for every read that is queued at the node | The limit is at least half a typical latency, and a racing read is cancelled when its node answers again: 1.06 and 1.15. The two were not measured apart |
| Genome scans on 24 real servers, healthy | 6 to 10% of the scans read from parity, in 2 runs of 3. Amplification was 1.11 to 1.14, against 1.05 for the other scans | The minimum is 250 ms again. One lost packet, which TCP resends after 200 ms, is the likely cause and was not confirmed |

A plan moves on to other coordinators after 60 ms instead of 150, because a spare plan costs little.

## What a degraded read costs

One variant from a tile of 64 samples, with cold caches:

| Fields | Position-major | Sample-major | Both lost: 18 chunks |
|---|---|---|---|
| All | 73 kB in 6 requests | 1.3 MB in 129 | 23 MB |
| GT | 17 kB in 2 | 0.5 MB in 65 | 9 MB |

The last column is arithmetic. Each sample has a unit of 4,096 sites and a GT record, both rounded to
pages, so a shorter unit would save less than half. With 3 of 24 machines lost, 9% of the lost tiles
have lost both layouts, and those make up over half of the degraded bytes: the real cluster read
2.7 MB per degraded lookup and 4.8 MB per degraded 1.1 MB of a region. With 400 machines it is 0.5%.

All of a lost tile's reads go to the one disk of its counterpart. `tail_latency --machines 48 --batches
3 --samples 1024 --sites 120000 --users 30 --disk-rate 3 --seconds 15` is the worst case, with one
tile per machine and caches of 3 MB: the exon lists alone ask that disk for 3 times its bandwidth.
p99 in seconds at 11.6 queries/s, one run each on the loaded machine, with 10 to 24 queries per class:

| Class | Healthy | Killed | Paused | Partitioned | Then: healthy | Killed | Paused |
|---|---|---|---|---|---|---|---|
| One variant, GT | 0.05 | 4.6 | 4.7 | 3.3 | 0.23 | 0.66 | 1.2 |
| Region of 100 samples | 0.43 | 5.2 | 5.6 | 3.9 | 0.76 | 1.5 | 1.8 |
| One variant, all fields | 0.55 | 6.9 | 7.2 | 6.8 | 0.56 | 6.0 | 7.0 |
| Exon list | 1.2 | 26 | 14 | 12 | 1.6 | 11 | 14 |

The three faults cost about the same. The last three columns have three changes, which were not
measured apart: a user who was idle gets 2 MiB ahead of the busy ones, the scans of one connection
share the disk equally, and the emulated disk has no request cost, as the manual advises. Before, a
lookup of 64 small ranges took turns with every export. The reads that exceed the credit gain nothing.

With `--machines 400` the benchmark divides its 120 users between 4 drivers. A trial with a partition
failed no scan. Its ratios, 1.2 to 11, were taken at a load average of 110 to 160 and say nothing.

Not built: giving repair a larger share of a disk that serves degraded lookups. The 15 MB chunk costs
as much as 12 lookups, and waits for its 5% share behind them. That would shorten the degraded period,
but raise the latencies within it, which decide the p99.
