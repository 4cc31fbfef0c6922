# Small queries in the first seconds after a failure

## Problem

With 3 of 48 one-core servers down during an ingest, lookups and exon lists had a worse p99 than in 0.1.0
([cost-model.md](cost-model.md)). The slowest waited for a voter.

## Cause

Temporary traces of requests and tasks, and `perf record -a`, with 3 machines killed:

| Finding | Figures |
|---|---|
| Voters had no idle time for up to 11 s; other servers were mostly half idle | On the worst: node 0.3 to 0.5 cores, coordinator 0.2, etcd 0.2, tunnel 0.2 |
| The node's I/O thread was one of about 30 busy threads | It got 0.12 cores. Requests that the node answered in 0.03 s took 7.5 s |
| A degraded task costs more than its estimate | 6 ms of CPU time against 1.4. On the worst voter, a mean of 0.18 s elapsed, and up to 1.4 |
| A congested queue ran tasks of up to 10 ms on the I/O and disk threads | Those of a degraded lookup were among them, if their pages were large enough |
| The first parity decodes on a node are slow, on any server | 1.2 to 3.6 s for the pages, with cold connections and 17 times 1.6 MB a lookup |

**Wrong guesses:** the relay, and the disks. A degraded task waited a mean of 2 to 20 ms for its pages.

## Each change

One cluster and one trace of 391 queries, one run per row, so a class's p99 is its maximum.

| p99, s | Variant, all fields | Variant, GT | Exon list, all fields | Exon list, GT | Slowest plan |
|---|---|---|---|---|---|
| 0.1.0 | 3.5 | 2.1 | 3.0 | 6.4 | 0.57 |
| Before, without relays | 5.2 | 3.5 | 8.7 | 5.5 | 0.17 |
| With relays; only tasks of up to 1 ms bypass the queue | 3.2 | 4.0 | 3.8 | 3.9 | 0.20 |
| Also the coordinator and etcd at nice 10 | 1.6 | 1.1 | 3.4 | 1.9 | 0.88 |
| Also a node's heap that never shrinks | 1.4 | 0.89 | 1.8 | 1.6 | 0.39 |

- The last change was not kept. Its window began 1 s after the failure, so its gain is unproven, and the memory would never return.
- The nice value is in the systemd unit, not in the program, where it would starve the etcd members of local clusters on a loaded
  machine. The runs used `nice -n 10`; the unit's `CPUWeight` was not measured.
- Cold lookups took a median of 0.143 s and at most 0.50 with relays, and 0.138 and 0.29 without (11 each). Relays now start at 64 nodes
  instead of 16. No size between 48 and 400 was measured.
- Not tried: calibrating the task estimates, spreading one tile's parity decodes over several nodes, and reducing the coordinator's
  and etcd's own CPU time.

## Against 0.1.0

30a9877 on two clusters of 48 one-core servers and 8 four-core query clients (seeds 84 and 85), with 25 batches of 1,024 samples and
105,000 sites, and disks of 32 MiB/s. Traces last 25 s at 15.5 queries/s. One voter and two other servers fail during an ingest, within
1 s of the trace's start: 3 runs killed and 2 paused per version, and 2 healthy runs. The versions alternated, and only the new
coordinators had nice 10. No query failed or had a wrong answer. A cluster's runs share one trace, and with under 100 queries p99 is the maximum.

| p99, s: 0.1.0; now | Healthy, 764 queries | 3 down, 1,919 |
|---|---|---|
| Gene, all fields | 9.09; 4.54 | 9.61; 4.72 |
| Gene, GT | 2.44; 0.66 | 4.66; 1.79 |
| Variant, all fields | 1.33; 0.26 | 2.49; 1.92 |
| Variant, GT | 0.75; 0.34 | 1.60; 1.20 |
| Exon list, all fields | 3.77; 0.67 | 4.15; 2.88 |
| Exon list, GT | 2.31; 0.33 | 3.62; 2.23 |
| Gene of 100 samples, all fields | 0.58; 0.32 | 1.53; 0.75 |
| Gene of 100 samples, GT | 1.30; 0.27 | 1.14; 0.61 |
| Genomes | 1.64; 0.51 | 2.59; 0.99 |
| All classes | 7.10; 3.13 | 7.64; 3.70 |

- Small queries with machines down are still up to 7 times slower than healthy ones. In one pair of runs, with paused machines, a variant
  with all fields was worse than in 0.1.0: 1.93 s against 1.07.
- Capacity with uncapped disks, one run each: 43.6 queries/s against 33.5. At saturation the slowest plan took 1.9 s against 0.5,
  probably because of the nice value, and a gene with all fields had a median of 10.8 s against 7.1.
- A cold lookup in 0.1.0 took a median of 0.21 s, against the 0.14 above.
- The scripts of [cost-model.md](cost-model.md) let a client's step overrun its time slot after a pause. The next trace may then have started some
  seconds after its failure, so those fault figures are less reliable than these, whose start times were checked.

## Where each slow query waits

Temporary traces of every request and task, on 48 servers as above, with traces of 13 s and answers unchecked. With 3 machines killed or paused:

| Wait | Figures |
|---|---|
| A tile without both layouts. 3 failures among 48 machines leave about 3, so nearly every query needs one | The three runs' slowest variant took 2.5 to 2.6 s. The index took 0.1 to 0.4 s, and the pages 0.8 to 2.2: one core received 18 times 1.1 to 2.4 MB for each unit, at about 8 ns a byte |
| The compute queue of a saturated voter | 1.0 to 1.2 s, also for healthy tasks of the same scan |
| Detecting a pause | 0.3 to 0.4 s |
| The disks | Under 0.2 s |

A node's CPU time in the first 4 s: decoding about a sixth, new memory pages 15%, and zstd for the results 9%. Each run restarts the nodes, so their heaps are cold.

| Option | Result |
|---|---|
| The decoder delegates pages to 7 other nodes of the stripe | Chosen. On a second cluster, with and without: a variant's median 0.59 and 1.10 s, its maximum 2.59 and 2.84; an exon list's 2.00 and 2.69, and 3.48 and 4.34. One run each. Both had all compute threads at nice 5, which made a voter's queue the tail ([hot-region.md](hot-region.md)) |
| The client spreads the pages over the decoders | Simpler, but a lookup receives over 1 MB instead of 25 kB |
| One decoder per unit | An exon list's task spans several units, and the first lookup gains nothing |
| Decoding part of a sample-major unit | The format orders a unit by plane, so no prefix holds a whole site |
| glibc's thresholds for returning memory | No effect, because the node uses mimalloc |

A delegate must not wait behind reads that delegate, or two decoders could wait for each other. Its requests therefore have a mode and a queue of their own.

### The traced runs

One run per row, of about 200 queries, so each figure is a class's maximum or nearly. Answers were not checked, no query failed, and all builds had temporary
traces. 0.1.0 ran on neither cluster, and the two differ in their processors and in their ingests, which were continuous on the second. **So these rows
compare neither with 0.1.0 nor across the clusters.**

| p99, s | Variant, all fields | Variant, GT | Exon list, all fields | Exon list, GT | Gene, GT | Gene, all fields |
|---|---|---|---|---|---|---|
| First cluster, e712ad1 with the new cache: healthy | 0.38 | 0.22 | 0.52 | 0.41 | 0.80 | 1.98 |
| Killed, two runs | 2.58, 2.54 | 0.97, 0.87 | 1.97, 2.52 | 1.24, 1.89 | 1.42, 1.44 | 2.99, 2.64 |
| Paused | 2.62 | 0.78 | 1.98 | 1.99 | 1.46 | 2.58 |
| Second cluster, f44c2bb with the first form of the [slow-disk changes](disk-bound-tail.md): 3 disks of 3.2 MiB/s | 0.55 | 0.33 | 1.00 | 0.54 | 0.50 | 5.80 |
| Killed | 2.59 | 0.78 | 3.48 | 1.97 | 1.52 | 3.21 |
| Killed, without delegation | 2.84 | 1.15 | 4.34 | 2.58 | 3.04 | 12.44 |

The hot-region runs of [hot-region.md](hot-region.md) used the same two clusters and builds. No run shows the tail with 3 machines down to be lower than before.
e0044da, which gives degraded tasks the normal priority again, has not run on 48 servers, and no partition was repeated.
