# The tail on slow disks

## A model of 400 servers

Each node gets the load that it has among 400: 24 real one-core servers with disks capped at 4 MiB/s and caches of 22 MB, 3 batches of
512 samples and 840,000 sites in extents of 64 KiB, and 36 queries/s of the mix's region classes, with few genomes. A query reads one
tile per node. One machine is paused during an ingest, which is 5.5 times the share of 3 in 400. Answers were not checked in these runs.

The cap is a token bucket. A transfer took either under 1 ms or 100 to 140 ms, and a node at half load estimated its rate at 9 to
17 MB/s. Its queue of 50 ms was thus about 150 ms, in front of every lookup.

Mean; p90; maximum in seconds. One run per row, in this order, with about 100 queries in a class and 50 exon lists.

| Traces of 20 s | Variant, all fields | Exon list, GT | Exon list, all fields | Gene, all fields |
|---|---|---|---|---|
| Healthy | 0.05; 0.12; 0.26 | 0.09; 0.19; 0.33 | 0.20; 0.39; 1.14 | 0.27; 0.55; 1.54 |
| Paused | 0.25; 0.59; 1.77 | 0.25; 0.44; 1.68 | 1.15; 2.19; 3.38 | 0.75; 2.19; 3.66 |
| Healthy, with requests and a device queue of 15 ms | 0.05; 0.11; 0.29 | 0.07; 0.12; 0.19 | 0.16; 0.37; 1.30 | 0.21; 0.41; 1.42 |
| Paused, with those | 0.21; 0.54; 1.81 | 0.21; 0.31; 0.72 | 0.83; 1.85; 2.30 | 0.81; 1.67; 3.42 |

The short requests were adopted, for means that are up to a quarter lower. The queue is 20 ms, so that a second request waits at the device.

| Paused, traces of 14 s | Variant, all fields | Exon list, GT | Exon list, all fields | Gene, all fields |
|---|---|---|---|---|
| The cost model | 0.18; 0.43; 1.35 | 0.17; 0.29; 0.48 | 0.69; 1.56; 2.06 | 0.53; 1.37; 2.62 |
| It replaces no unsent read | 0.17; 0.59; 0.98 | 0.16; 0.35; 0.70 | 0.62; 1.37; 1.81 | 0.52; 1.36; 2.77 |
| Nor hedges a slow one | 0.17; 0.50; 1.86 | 0.16; 0.40; 0.70 | 0.66; 1.47; 2.20 | 0.51; 1.31; 3.29 |

So at half load the cost model neither helps nor harms among equal disks. These runs did not try saturation, where it does harm: on 400 servers,
second reads cost 30% of the capacity. What remains is the format's: a degraded variant reads 1.1 MB from one disk, which
is 0.27 s, and a healthy one 65 kB.

## Three slower disks

The first run of the local `slow-disk` fault (24 emulated disks of 4 MiB/s, three of them 10 times slower, under load) had exon lists of up to 28 s,
which waited for the slow disks throughout. Reading the code gave three causes, which were fixed together:

| Cause | Now |
|---|---|
| A task added only its result, 6 kB, to its node's backlog, and not the 60 kB that it reads | It adds the pages of the preferred layout |
| Only the next source was compared, so a tile on two slow disks never used parity | The fastest source is |
| A hedge that went to another slow disk was final | It is hedged in turn |

On 48 real servers with 3 disks of 3.2 MiB/s, an exon list then had a maximum of 1.0 s and a variant 0.55, against 5.9 and 1.5 on an earlier
cluster with a trace twice as long ([cost-model.md](cost-model.md)). Genes with all fields took up to 5.8 s. 0.1.0 did not run on this cluster.

**Wrong guess:** that a degraded task should add all its pages. In the first table's paused runs, the slowest exon lists then read up to 20
tiles from the other layout where about 10 were lost, although the scan still had to wait for the degraded tasks. The correction was not measured by itself.
