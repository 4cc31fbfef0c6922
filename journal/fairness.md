# Fairness between users

The target is a p99 of at most 1.5 times the normal one beside one user's 2,000 jobs, or beside 80 scans of one gene. **On rotating disks it is not shown, and beside
the jobs it is missed.** No query failed or was wrong in any run here. SSDs, and the nodes' and coordinators' CPUs as the bottleneck, were not measured.

## Problem

The first run of `runner main fairness --disks hdd` had 10 machines, `--genes 8 --gene-sites 10000 --genome-sites 1000000 --mixes dense --slowdown 3 --rate 2`, and 6
saturated cores. The p95 of genes, genomes and lookups was 5.8, 9.5 and 5.0 times the normal one beside the jobs, and 11, 49 and 13 times beside the hot gene.

| Cause | Change |
|---|---|
| The heavy clients took the cores from the others, which on true hosts they cannot | The benchmark runs them at nice 19 |
| A cache of 4% of so small a store is less than one gene, so the 80 scans took 80 shares of each disk | None. The default store's 18 MB holds a gene, and the runs below use that size. A hot region that exceeds the cache still gets a share for each of its users |
| The jobs' links limit their queued requests, so by finish time that user looked shorter than another's exon list | A flow that has been served a whole burst without a pause counts as a burst long |
| A lookup inside a queued read of the jobs read all of it, and [merged](merged-reads.md) their neighboring reads too | A user with a burst queued or served is a bulk user. Another's turn on a rotating disk reads only its own pages, if that takes under half of the time |

## A model

The model of [hdd-capacity.md](hdd-capacity.md), with 3.67 queries/s of other users for 300 s. Each figure is a p99 in seconds, of one run.

| Genes in the store; jobs | Scheduler | Gene | Exon list | Variant |
|---|---|---|---|---|
| 24; none | | 0.37 | 0.98 | 0.18 |
| 24; 100 | Without the two rules | 0.66 | 2.02 | 0.48 |
| | With the first | 0.53 | 1.57 | 0.35 |
| | With both | 0.69 | 1.51 | 0.23 |
| 24; 2,000 | Without them, or with the first | 0.85 | 3.43 | 0.68 |
| | With both | 0.47 | 1.69 | 0.29 |
| | Rejected: bursts of 32 requests instead of the second rule | 0.84 | 4.61 | 0.80 |
| | Rejected: merging at most twice a request's own cost | 0.90 | 4.03 | 1.04 |
| 2,000; none | | 0.47 | 2.21 | 0.19 |
| 2,000; 2,000 | With the first | 0.46 | 4.18 | 0.25 |

The second rule costs the jobs 13% of their throughput at 24 genes. With 2,000 genes, reads seldom overlap. A request at the device cannot be overtaken, so each round
trip of a lookup also waits for the rest of one, of up to 70 ms.

## Real processes

The same store, with genes of 25 samples in place of 100, on 6 cores of a machine with a load average of 250 to 750. One run each. The figures are the p95 in
seconds, which is about the slowest query.

| `--slowdown 10 --rate 0.367 --seconds 90 --jobs 300` | 17 genes | 4 genomes | 15 lookups |
|---|---|---|---|
| Alone | 9.2 | 1.6 | 12.3 |
| Beside the jobs, with only the first rule, and without the changes of [hdd-capacity.md](hdd-capacity.md) | 9.6 | 16.3 | 68.6 |
| With all changes | 10.9 | 12.1 | 29.1 |
| Rejected, with saturated cores: [asking for the bulk state at each use](experiments/current-bulk-state.patch), and not once for a read | 14.0 | 13.2 | 36.4 |

So genes take 1.2 times as long, lookups 2.4 times, and one of the 4 genomes 7.6 times. On the disk that delayed the slowest exon list, the jobs had a tenth of the time.
The other users saturated it, with cold indexes and with whole tiles that the jobs had probably queued before they counted as bulk. The rejected patch was for that.

| `--slowdown 4 --rate 1 --seconds 40`, before the second rule | 19 genes | 5 genomes | 20 lookups |
|---|---|---|---|
| Alone | 3.85 | 0.78 | 2.74 |
| Beside 80 scans of one gene | 5.42 | 0.83 | 2.54 |
| Beside 500 jobs | 6.27 | 1.68 | 6.15 |

The hot gene's ratios are within the target, but its scans were short of CPU time. In two more runs beside the jobs, other processes left the benchmark under 2 cores, and the
genes' p95 was 4 and 15 times the normal one.
