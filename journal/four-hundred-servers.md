# The executor on 400 servers and 991 nodes

397 one-core machines ran both 0.1.0 and c553315, on different ports and with their coordinators at opposite
ends of the inventory. Each version had 3 more machines of its own, one of them a voter, to destroy. So the
versions alternated without restarts. There were 60 four-core clients and one for the runner's leader, 25 batches of
1,024 samples and 840,000 sites (89 GB), seed 1708, and caches of 22 MB. Every figure is one run. No checked query
failed or was wrong. The host took 3 more servers away in the last third of the run, for an unknown reason.

A rehearsal on 24 servers ran every step first. It missed both faults below: it had 8 users, and 32 tiles per gene.

## Concurrent `user add` stalled the coordinators

The runner adds 2 users on each client host. 0.1.0 completed the 122 commands; c553315 failed about 45 after 30 s,
with "no quorum" from all voters. Spreading the hosts over 15 s failed too. [access.md](access.md) has the cause
and the fix, which has not run on 400 servers. A failed `user add` also leaves its output directory, which the
runner then took for a user. The retries cost about a sixth of the run, and with it the last steps below.

## Hedging cost a third of the capacity

Closed loop, disks of 4 MiB/s, 15 s after 10 s of warm-up. Only the client changed between the rows.

| Client | Queries/s | Disk MB per query | Hedges per query |
|---|---|---|---|
| 0.1.0 | 95.5 | 18.5 | 0.3 |
| c553315 | 66.4 | 26.6 | 37 |
| `--no-hedging` (12 s) | 94.4 | 17.3 | 0 |
| First try: a hedge by age needs tokens once over 3 nodes straggle | 60.1 | 27.3 | 38 |
| Second try: a move to a costlier source needs tokens, unless its disk reports a quarter of the other's rate | 63.9 | 23.8 | 30 |
| Kept: both need tokens after the first 4 nodes of a scan (a server had been lost) | 85.7 | 20.2 | 19 |

Two paths needed no tokens: moving an unsent read away from a node that reports a long queue, and hedging a read
whose age is 10 times another source's cost. On saturated disks queues differ by chance, and the other source
reads up to 18 times the bytes. Wrong guess: that either path alone was the cause. Limiting one left the total
almost unchanged, probably because the other took over. A limit by the number of nodes uses what is known about
faults: at most 3 machines have one. The rest is still 17% more disk bytes than without hedging, so exempting
a node only after a second scan has found it slow is the next thing to try. The limit's effect with 3 slow disks
was checked only in the simulation.

Without hedging both versions read the same disk bytes, so 1.0 is the roofline of this tile format.
[cache-policy.md](cache-policy.md) measures units that would raise it to 1.26 or more.

Uncapped, 0.1.0 ran 153 queries/s and received 9.6 GB/s, 160 MB/s for each client. The new version ran 209
on 394 servers, at 7.6 GB/s and in a window of only 10 s. It receives 36.5 MB a query against 62.3, so
the same link allows 1.7 times. The voters were its slowest nodes, with plans of up to 1.9 s.

## Tail latency

48 queries/s for 45 s, the same 2,101 queries in each run. The machines were destroyed about 2 s into the window, during
ingests. The new healthy run had the first try above, and the other the final rule, after two lost servers had
been repaired; a third was lost during it.

| p99, s | Queries | Healthy: 0.1.0 | New | Destroyed: 0.1.0 | New |
|---|---|---|---|---|---|
| Gene | 307 | 5.34 | 2.38 | 4.54 | 2.92 |
| Gene, GT | 297 | 1.60 | 0.61 | 1.75 | 0.75 |
| Variant | 312 | 1.01 | 0.50 | 1.41 | 0.70 |
| Variant, GT | 334 | 1.01 | 0.34 | 1.11 | 0.37 |
| Exon list | 145 | 4.83 | 1.44 | 4.89 | 1.85 |
| Exon list, GT | 146 | 2.14 | 0.58 | 2.33 | 1.25 |
| Genome | 93 | 2.01 | 0.46 | 1.79 | 0.79 |
| 10 genomes | 30 | 1.73 | 1.39 | 2.06 | 1.44 |
| All | 2,101 | 3.04 | 2.06 | 3.28 | 2.39 |

0.1.0 did much better here than in its earlier run on 400 servers, where a gene's p99 was 15 s with 3 destroyed.
A gene's median is 1.3 to 1.4 s in both versions, and its 210 MB need 1.2 s on a client's link. Two that overlap
on one client need 2.4 s, which is about the new p99.

## Commands

| Seconds, median and range | 0.1.0 | c553315 |
|---|---|---|
| One variant, just after the stall of the coordinators | 0.48 (0.37-0.62) | 0.40 (0.16-11.2) |
| The same 3 minutes later | | 0.103 (0.088-0.173) |
| A gene with `view -Ou` | 2.75 (2.34-5.74) | 4.34 (3.70-5.86), just after the stall |
| `calls` | | 0.87 (0.56-1.31) |
| `calls --max-af 0.01` | | 0.34 (0.30-0.35) |

The first row's 11 s is unexplained. The relays had no connections yet, and the tunnels delay the first packet between
two machines. The slower `view` was not repeated, so it may be a regression.

## Disk share and Scale

| Nodes | Regions: 0.1.0 | New | Genomes: 0.1.0 | New |
|---|---|---|---|---|
| 24, an earlier commit | 0.86 | 0.89 | 0.93 | 0.97 |
| 400, the second try | 0.84 | 0.83 | 0.42 | 0.68 |
| 991 on 394 machines, emulated disks, 60 batches | | 0.82 | | did not finish |

At 400, regions lose 10% to the busiest disk and 8% to amplification. Genomes keep the disks 74% busy at 581 scans/s,
with plans of up to 3.7 s. The 991 nodes ingested 60 batches at once in 235 s, with `max_transfers` 200; their
users shared one certificate.

## Repair and writes

The 6 lost servers' 321 data chunks took 1.37 GB of reads for 1.23 GB, and their 30 parity chunks 2.03 GB for 0.12:
2.51 in all. No chunk was moved. Saturating scans, unchecked, kept 0.98 of their bytes beside the last of it. A batch of 0.55 GB
in 16 parts wrote exactly its size, to at most 11 machines at once.

## Not measured

| Step | Why |
|---|---|
| Overload | Its sweep reached only 390 scans/s at 480 sessions, just after a step that had timed out, and its load step timed out too |
| Hot region: the others' p99, and `calls` | The step timed out when a server was lost. The burst read 1.14 times the region |
| Hot region, Ingest writes and Repair of 0.1.0; a second healthy run; paused, partitioned and slow machines | No machine time was left |

Checking a step's answers took up to 35 s after it, which the time limits of several steps did not allow for.
