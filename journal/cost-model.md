# One cost model, and the CPU of a saturated cluster

## Problem

At saturation on 48 one-core servers, lookups and exon lists were 3 times slower than in 0.1.0, because their
tasks waited on one or two servers (release-comparison.md). A slow disk was bypassed only after a read had
waited for it, under seven separate rules.

## What a busy node should do

| Answer to a lookup's task on one tile | Node CPU, by arithmetic | Network |
|---|---|---|
| Run it | About 0.2 ms | 0.5 kB |
| Decline, then send the pages | A second request, and 70 kB at 2 ns a byte, or about 6 through these machines' tunnels | 70 kB and the index |

So the planned fix, to decline sooner, would have loaded the node further. The wait had another cause: a task passed
two or three times through the queue of one thread, which competed with the I/O threads, while page reads
passed no queue. Now:

- Steps of up to 0.3 ms run on the thread that has their input. A task that costs less than its pages does so too
  while the queue is congested. It then waits no longer than its pages would.
- Only a costlier task is declined, at a wait of 100 ms plus 16 times the user's own queued work. A fixed short limit
  would decline a single `calls` on an idle cluster, whose pages all share one link.
- A scan's tasks for one node share a request: 8 times fewer requests on 48 servers. Page reads keep a request
  of their own, since no query class sends a node both at the same step.

## The model

| Option | Result |
|---|---|
| Add a node's measured queue delay to the read's time | Rejected by arithmetic. On saturated disks, waits differ by seconds, so every lookup would move to a source of 18 times the bytes, and lower the capacity |
| Multiply the read's work by the node's active users | Chosen. It is the delay under fair queueing, and sheds first the reads whose other source is cheapest |
| Clients measure each node themselves | At 19 queries/s, each of 120 users queries once in 6 s, and a CLI process once. Nodes therefore report their load, in responses and through heartbeats in plans |

| Removed rule | What covers it | Test |
|---|---|---|
| A hedge waits for 3 p90 latencies, times up to 6 for a costly source | The next source's time | `CostModel.CostlierHedgeAndBusierClusterWaitLonger` |
| It waits for 12 link delays | The base latency | `SlowDiskIsNotHedgedWhileAnotherScanCongestsTheLink` |
| None starts while more than 3 machines are late | The base latency | `CongestedLinkCausesNoSecondRead` |
| It needs no budget after 32 latencies and 1 s | A gain of 10 | `FarSlowerDiskIsHedgedEvenOnABusyLink` |

The rules were replaced together. The simulation's 125 combinations of faults kept their limit of 1.5 s.

### Each removal by itself

Temporary switches in the seeded simulation, before the changes of [disk-bound-tail.md](disk-bound-tail.md), turned off one term at a time. The
first four rows are the terms that took over the removed rules, so each shows what its rule would have been worth. An entry is the mean simulated seconds of a scan,
and its second reads; a dot means no change. The scans have 20 tiles, and 200 on the full link.

| Without | Three faults, 125 seeds | A disk of 20 s, link delay 80 ms | A disk of 0.5 s, link delay 300 ms | The scan fills its link | A disk of 0.5 s, all nodes report 100 users | A disk of 1 s that reports 100 users |
|---|---|---|---|---|---|---|
| Nothing | 0.15; 1.5 | 0.19; 1.1 | 0.70; 0 | 5.15; 0 | 0.70; 0.1 | 0.04; 1.1 |
| The next source's time in a hedge | . | . | . | . | 0.09; 1.1 | . |
| The link delay in the base latency | . | 0.09; 1.1 | 0.09; 1.1 | . | . | . |
| The fourth slowest machine in it | . | . | . | . | . | . |
| Hedges without tokens at a gain of 10 | . | . | . | . | . | . |
| The p90 latency in the base latency | . | . | . | . | . | . |
| All three terms of the base latency | . | 0.09; 1.1 | 0.09; 1.1 | **8.89; 191** | . | . |
| The token bucket | 0.14; 1.5 | . | . | . | . | . |
| The active users | . | . | . | . | 0.11; 1.1 | 0.09; 1.1 |
| Replacing unsent reads | . | . | . | . | 0.70; 0 | 0.09; 1.1 |
| Hedging | 0.25; 0.8 | **28; 0** | . | . | . | . |
| The inactivity timeout | **0.42, at most 4.35 instead of 0.47** | . | . | . | . | . |

- On a full link any two of the base latency's three terms suffice. With none, nearly every tile is read twice.
- The next source's time, the link delay and the active users each save one second read, and cost this scan time. Their gain is the other
  users', which the simulation does not have.
- Its tiles take a few kilobytes, so the bucket never runs out, and neither rule about tokens shows. [hedging.md](hedging.md) has the collapse that the bucket prevents.

**Wrong guess:** that a scan's own backlog at a node is a sign of a slow node. A healthy gene of 1,975 tiles on a
loaded machine moved 477 reads to sample-major chunks, and took 60% more CPU time and twice the memory. An unsent
read is now never taken to end before the scan's backlog has crossed the link, and a sent one is judged by its age alone.

## Where the CPU goes

`perf record -a` at saturation, at 1096e9c: 48 one-core servers, 8 four-core clients, 41.6 queries/s against 38.3 for 0.1.0.

| Machine | Cores |
|---|---|
| Server | Node 0.24 to 0.41, tunnel about 0.2. zstd is the node's largest part |
| Voter, in addition | Coordinator 0.06 to 0.13, etcd 0.06 to 0.09, and 0.1 to 0.15 more in the tunnel for their small packets |
| Client | Tunnel 1.1; clearing new pages 0.9; the rest of the driver 1.6, with its check of the answers |

The bottleneck had moved to the clients' CPU. On one machine, under load, a gene with all fields took 1.2 core-seconds, an
exon list 0.19, a GT gene 0.095 and a variant 0.022. Whole genes are thus three quarters of the mix's client CPU, and
nine tenths of its bytes. Both versions receive and decode them alike, so the capacity of these clients cannot double.

**Why a gene is slower at saturation** (a median of 10.8 s against 7.1 in 0.1.0). In a closed loop the 120 users are always in some query,
so the mean latency is 120 ÷ the throughput: 2.8 s against 3.6. Short queries now go first, and their users start the next gene sooner. By Little's law, with medians
for means, 6.4 genes a second × 10.8 s are 69 users in a gene, against 4.9 × 7.1 = 35. Twice as many genes share the same links. Shortening them would need a lower
throughput or slower lookups, so nothing was changed. At equal offered load a gene's p99 is half of 0.1.0's.

## Failure detection that clients share

| Option | Result |
|---|---|
| Clients report suspects to a coordinator | A CLI process sends no later request, and a client with a full link reports healthy nodes |
| Plans report an overdue heartbeat | When the relaying voter is paused, a seventh of the nodes lose a heartbeat too |
| The coordinator probes a node whose heartbeat is overdue | Chosen. By arithmetic, plans report a pause after about 1.7 s instead of 4.5 |

## Trimmed pages

Rounding to pages added about 20 kB to each tile's 490 kB of a gene. Decoding the edge units on the nodes would
save half as much, for node CPU time. The node instead leaves out the unneeded ends of a selection's first and last pages.
MB received for two genes of 400 tiles on one machine, the first with its indexes:

| Windows | Whole pages | Trimmed | Trimmed, but short runs keep their first page |
|---|---|---|---|
| 1 | | 213.4, 198.8 | 213.4, 198.8 |
| 3 | 221.6, 207.6 | 222.0, 215.0 | 217.5, 203.6 |

A window reuses its predecessor's pages only from a whole page on, so the first version read shared records twice.

## Each change by itself

One cluster of 48 one-core servers and 8 four-core clients, uncapped disks, one healthy trace of about 520 queries at 19 a
second. Temporary switches turned one change off. Each row is one run, and the first two show the noise.

| Variant | p50; p99, s | Gene p50 | Variant p99 | Client cores | Received ÷ useful |
|---|---|---|---|---|---|
| Final | 0.24; 2.8 | 1.45 | 1.04 | 6.9 | 1.11 |
| Final, again | 0.29; 3.4 | 1.61 | 1.11 | 7.2 | 1.12 |
| No buffers kept between scans | 0.28; 3.0 | 2.00 | 1.17 | 8.0 | 1.12 |
| Equal shares of the link and the CPU | 0.21; 3.2 | 1.50 | 0.78 | 6.9 | 1.11 |
| Three windows a gene, whole pages | 0.32; 2.7 | 1.45 | 1.02 | 7.5 | 1.16 |

- **Kept buffers** shorten a gene by a quarter. A fresh page is costly on these machines, whose hosts reclaim free memory.
- **Three windows** (87929e9) were to overlap a gene's transfer with its decoding. They gained nothing, and were removed.
- **Least remaining work first** shows no gain on real machines, although `ClientLink.ScanWithFewerRemainingBytesEndsFirst` does in
  simulation. Seven genes that overlapped on one client each took 4.8 to 5.4 s, where the first should have taken under 2. The likely cause,
  not confirmed: a scan's remaining bytes are those that it has queued, and a new gene reveals them batch by batch. No order would
  have shortened the last of the seven, since the client received 185 MB/s throughout.

`NodeRegistryTest` covers which nodes are probed and what a failed probe changes, but not the call itself. On 24 local machines, a new CLI process's lookup took 0.44 to 0.55 s up to 1.5 s after a
pause, and 0.11 to 0.16 s from 2.2 s on.

## Against 0.1.0

91338a0 with one window, on three clusters of 48 one-core servers and 8 four-core clients (seeds 84 to 86). The versions
alternated, and each run started from a copy of the loaded store. Traces last 25 s at 15.5 queries/s, half of 0.1.0's first
two capacities, on disks of 32 MiB/s. One voter and two other servers fail during an ingest. No query failed or had a
wrong answer. One run of the new version's capacity overran its time slot and gave no figure.

| p99 of all classes, s | 0.1.0 | Now | Ratio | Now ÷ healthy |
|---|---|---|---|---|
| Healthy: first cluster; second | 9.1, 10.1; 11.6 | 5.0, 6.0; 3.5 | 0.55, 0.59; 0.31 | |
| Paused, first | 10.4, 10.1 | 6.3, 6.0 | 0.60, 0.60 | 1.2, 1.0 |
| Killed, first | 7.8, 9.9 | 5.9, 8.1 | 0.76, 0.82 | 1.2, 1.4 |
| Partitioned, second | 12.3 | 4.0 | 0.32 | 1.1 |
| Disks of 3.2 MiB/s, second | 20.4 | 7.0 | 0.34 | 2.0 |

The runs pooled; repeated runs have the same trace, and with under 100 queries p99 is the maximum.

| p99, s: 0.1.0; now | Healthy, 1,155 queries | 3 down, 1,937 | Slow disks, 373 |
|---|---|---|---|
| Gene, all fields | 12.9; 7.1 | 12.3; 8.0 | 20.2; 10.1 |
| Gene, GT | 3.9; 1.2 | 5.3; 2.8 | 1.8; 2.0 |
| Variant, all fields | 2.4; 0.67 | 2.8; 3.8 | 16.8; 1.5 |
| Variant, GT | 1.5; 0.53 | 2.1; 2.9 | 1.3; 0.60 |
| Exon list, all fields | 8.4; 1.0 | 7.6; 8.1 | 26.3; 5.9 |
| Exon list, GT | 3.6; 0.99 | 4.2; 3.4 | 1.9; 0.54 |
| Gene of 100 samples, all fields | 2.1; 0.46 | 2.3; 2.1 | 5.1; 0.48 |
| Gene of 100 samples, GT | 2.3; 0.79 | 1.5; 2.5 | 11.2; 0.57 |
| Genomes | 6.4; 1.4 | 4.1; 2.4 | 3.6; 1.6 |

**With machines down, small queries have a worse tail than in 0.1.0.** The slowest arrived in the first 5 s after the failure, and most waited longest for
a voter. Variants had a p99 of 3.8 s in the first 8 s, against 2.8, and of 1.6 s after that, against 2.5. A degraded lookup makes a node decode
whole sample-major units, on a core that may also serve the catalog and the first repairs. [degraded-tail.md](degraded-tail.md) has the cause and the fix.

| | 0.1.0 | Now | Ratio |
|---|---|---|---|
| Capacity, queries/s: first; second; third cluster | 31.2; 30.8, 37.0; 33.8 | 47.2; 48.9, 48.0; 41.4 | 1.2 to 1.6 |
| At saturation: p50 of a variant, s | 1.2 to 1.4 | 0.7 to 1.8 | |
| Of an exon list | 3.5 to 5.1 | 1.5 to 2.6 | |
| Capacity at 12 MiB/s | 23.7 | 22.6 | 0.95 |
| Received ÷ useful in the healthy traces | 1.77, 1.78 | 1.10 to 1.12 | |
| Others' p99 alone; beside 80 scans of one gene, s | 2.0; 3.4 | 0.80; 2.2 | |
| Beside 80 users who repeat `calls` | | 0.98; 2.4 | |

Capped disks set their own limit, and tasks save no disk reads. The 80 `calls` users completed 6.3 runs a second, and
the other users' slowest queries waited for voters. The hot region's disk bytes are not given, because the runner had read the counters of only some of the restarted nodes.
