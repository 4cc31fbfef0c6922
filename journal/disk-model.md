# The disk model, finish-time scheduling and cache priority

## Problem

Fixed settings gave an emulated rotating disk 0.07 to 0.15 of its rate. Degraded reads were charged a 32nd of their cost between
traffic classes too, which starved transposition. Equal scans all finished last, and four queues had three rules for fairness.

## Options

The rejected options were reasoned about, not built.

| Question | Chosen | Rejected |
|---|---|---|
| Fit | Alternating medians: 31 small transfers give the seek, and 31 large ones the rate | Least squares: one thread that waits 10 ms for a CPU outweighs a thousand flash reads |
| Service time | From the later of the start and the previous completion | Only isolated requests: a saturated disk has none |
| A workload of one size | The node reads what the fit lacks, in the background | Calibrating before serving, which delays a start on a slow disk. `queue/rotational`, which virtual disks set freely |
| Flash | The cost is capped at 16 KiB, since its latencies overlap | seek × rate: 240 kB for an NVMe disk of 80 µs and 3 GB/s |
| Long-term model | The median of 600 one-second fits; slow seconds count a twentieth | A mean, which does not forget a start from the disk's cache |
| Finish time | A flow's virtual time plus its queued cost, up to 8 full requests | The prototype's unbounded sum: a user who keeps adding requests postpones their oldest ones |
| Degraded reads | The discount applies to the user's charge only | Also to the finish time, which ranks a read of 5 MB among the lookups |
| Maintenance | 10% of the time without an ingest, in parts of 4 seeks' bytes | 5% of the time, which seeks reduce to less than 5% of the bytes |
| Geometry | Two classes, by a majority of the nodes; only the extents of large batches change | A continuous function, which differs between parts. Wider tiles, which double a degraded lookup |
| Cache priority | A bonus in the frequency score, which ages | A pinned partition, which needs a size and keeps unused batches |

`FairQueue` now orders disk requests, tasks, coordinators' calls and large writes. A coordinator's calls all cost the same.

## Measurements

`runner main --machines 10 --batches 5 --genes 16 --gene-sites 10000 --users 24 --processes 8 --mixes dense --slowdown 3
--seconds 30 --warmup-seconds 10`, with 5 times the link rate, on 4 cores of a machine with a load of 60 to 400. Each value is one run.
"Before" is commit e7aa350f. "Manual" adds a depth of 2, requests of 4 MiB and a cost of 400,000 on HDDs, and a cost of 2,500 on SSDs.

| | Before | Manual | Now |
|---|---|---|---|
| HDD capacity, queries/s | 1.18 | 3.04; 3.06 | 3.56; 3.80 |
| … p95 of its lookups and exon lists, s | 40.7 | 28.5; 27.7 | 35.7; 31.4 |
| HDD share: regions | 0.154, with the unscaled links | 0.260 | 0.268 |
| … genomes | 0.075, the same | 0.313 | 0.321 |
| HDD transposition share; scan bytes kept | 0.022; 0.74 | | 0.052; 0.70 |
| HDD rebuild share; scan bytes kept | | | 0.023; 1.04 |
| SSD capacity | 4.07 | 3.47, CPU-bound | 5.08 |
| SSD share: regions; genomes | 0.768; 0.485 | | 0.770; 0.476 |

- The measured settings alone give what the manual ones do, as the share rows without caches show: 2.6 times the capacity. The
  scheduler and the cache priority together add 1.2 times, and were not separated. "Now" also has the repair limits per node.
- The shares miss their targets. The busiest disk is saturated in every run, while the mean is 84% for regions and 55% for genomes,
  because 10 disks hold few chunks. Divided by the mean, the SSD shares are 0.91 and 0.92, and the HDD shares 0.32 and 0.56.
- An HDD region makes one seek per 250 kB, and a seek costs 400 kB. Fewer requests per tile need the shared field extent.
- Fairness on SSDs, with `--rate 1.5 --jobs 200 --hot-scans 16 --seconds 24`, was CPU-bound and had 9 to 14 queries a pool. The p95 of genes,
  genomes and lookups was 1.02, 1.08 and 0.80 of that alone beside the jobs, and 1.12, 1.35 and 1.09 beside the hot gene. Another run, beside
  fault tests on the same cores, had p95s of 10 to 31 s alone instead of 5 to 7, with more hedges and 1.65 times the disk bytes.
- On a shared virtual disk, `fidelis-disk-scheduler` varied by up to 3 times between repeats, so it shows no ratio. MB/s with derived
  settings and with the former defaults: 20, 22, 66 and 28, 62, 74 for reads of 4 KiB; 400, 1,003, 1,117 and 1,196, 1,622, 2,043 for 64 KiB;
  1,822, 2,842, 3,190 and 1,784, 1,912, 2,543 for 4 MiB. For flash, both have the same depth and request size.

## Wrong guesses

- With 24 users at the default link rate, the links bound the SSD runs at a third of the disks.
- Renewing a flow's turn after each item made equal flows alternate again.
- Removing a flow as soon as it was served made a busy connection look idle.

## Not measured

A real rotating disk, a cluster that mixes both kinds, Fairness with enough queries for a p99, and a genome's disk bytes with cached site columns.
