# 1,000 servers and 1,000 users with a rack down

## What one machine showed

- An idle 32-core machine ran 1,000 nodes at 1 query/s with 10 cores, while the emulated disks were 10% busy. Half of their
  capacity therefore needs all the cores or more, and a run of 30 s has 33 queries, so 33 of its 1,000 users, and no p99.
- Those runs of the `rack` case killed every 25th name in lexical order. From 100 machines on that is not a rack: it was 40
  machines of many racks. No query failed, but the figures are not those of a rack. The case now sorts by number.
- `combined` with 30 processes, beside builds and other clusters, reached the kernel's 32,768 thread IDs 35 s into the load, and clients
  aborted. The nodes alone had about 22,000 threads.

## The questions for separate machines

1. What is the p99 of at least 300 queries in a pool, when all 1,000 users query and the disks bind, not the cores?
2. Does a burst of 2,000 jobs disturb users on other processes and hosts, while a rack is destroyed and a disk is slow?
3. Does a partition of a rack, which is silent where a kill resets connections, fail a scan or an ingest?
4. After a power cut that drops unsynced writes, how soon does the store answer without one rack, and is every acknowledged batch whole?

The smallest cluster for these has one host per rack: 25 hosts with 40 servers each. A server has about 45 MB, and each host
up to 40,000 connections and a coordinator, so a host gets 4 cores and 16 GiB. 6 hosts of 8 cores run the ingests and the clients.
The hosts' traffic passes through tunnels that use their cores, and a host receives at most about 180 MB/s. The hosts' processors can differ.

## First runs on 25 hosts

Commit 4f6b7516, `--machines 1000 --racks 25 --genes 8 --genome-sites 4000000 --users 1000 --processes 60 --disks hdd`, the full mix at 5 queries/s.
The store has 1.28 M samples and 5.4 GB. The disks were about a quarter busy. A user runs one or two queries, so most of them
begin without connections or manifests. Loading the store and adding the users took 5 minutes; `user add` managed 5 users a second.

| Seconds, one run each | Genes | Genomes | Lookups | Sparse | Last job | Checked |
|---|---|---|---|---|---|---|
| Healthy, 290 s: p99 | 7.46 | 2.44 (p95) | 7.08 | 4.66 | | 1,525 |
| `combined`, 290 s, the maintenance leader's rack destroyed, the jobs on 5 further hosts: p99 | 10.7 | 16.7 (p95) | 16.3 | 9.34 | 40.9 | 3,525 |
| `combined`, 70 s, the maintenance leader's rack partitioned, the jobs on the users' hosts: p95 | 29.5 | 29.1 | 17.5 | 28.9 | 48.5 | 2,425 |

The long runs have 326, 90, 313 and 715 queries in the pools. No query or ingest failed, and no answer was wrong.

- **The burst makes the tail, not the rack.** By arrival, in steps of 15 s, the median was 7.3, 3.5, 1.5 and 1.1 s, and 1.0 when healthy. From 45 s on, the
  slowest query of a step took 3.4 to 6.7 s, as in the healthy run.
- The third row measures the clients' hosts: the jobs received 150 MB/s on each, and their cores were 83% busy over the whole run. Each host had also
  added its own user for the jobs. Hence `--job-hosts`, and one user for all.
- After 5 minutes, 245 of the 450 MB were rebuilt and no transfer ran, as the rack's grace period intends.

**Power cuts.** All 25 hosts lost their unsynced writes, and 24 started again. The first right answer, a `count` of a gene, came after 10.6, 10.0 and 12.0 s,
without rack 1, 2 and 3 in turn. The third cut interrupted a series of ingests: the 9 acknowledged batches were whole, and the one in progress
finished. The first two were meant to do that too, but my ingest script was wrong.

**Throughput per node.** `capacity --mixes dense --slowdown 3 --users 40`, which keeps the load below the hosts' links: 5.42 and 5.73 queries/s. 40 local nodes with the same
values per node gave 8.77, so the ratio is 0.62 and 0.65. The disks were saturated in both, and read 446 and 393 kB/s each. At 40 nodes the clients received 2.1 times the
bytes that the disks read, and at 1,000 nodes 1.0. The likely cause is that a gene's 17 MB are requested at once, so that concurrent scans of it meet in the
disks' queues and share reads, while its 370 MB exceed a process's bound on bytes in flight.

## The question for a second run

Those runs preceded the scheduler's changes for bulk users and the link limit, which aim at both misses. Do they hold the others' p99 beside the burst within twice the
healthy one, and do they restore the shared reads at 1,000 nodes? One machine cannot say. Idle, with the dense mix at 2 queries/s and 2 genes, `combined` took 89% of its
cores and 105 GiB while the disks were 28% busy:

| p95 in seconds, one machine, alternating | Genes | Genomes | Lookups | Last job | Failed of 2,132 |
|---|---|---|---|---|---|
| 94cd9eca | 63.9 | 12.4 | 25.8 | 113 | 0 |
| a64983b9 | 22.4 | 9.9 | 10.0 | 79.2 | 0 |
| 94cd9eca | A client was killed as the memory ran out | | | | |
| a64983b9 | 28.9 | 8.6 | 14.8 | 79.4 | 0 |

So the same 36 hosts run the same three measurements once more, on the final code.

## Second runs

Commit e4df1874, with the same arguments and traces, on newly started hosts. No query or ingest failed, and no answer was wrong.

| Seconds, one run each | Genes, p99 | Genomes, p95 | Lookups, p99 | Sparse, p99 | Last job |
|---|---|---|---|---|---|
| Healthy | 10.8 | 3.67 | 11.1 | 7.41 | |
| `combined`, the maintenance leader's rack destroyed | 14.8 | 10.3 | 8.98 | 13.1 | 35.5 |
| ÷ healthy (first runs) | 1.37 (1.44) | 2.8 (6.8) | 0.81 (2.3) | 1.77 (2.0) | |

- **The burst disturbs less.** The others' median in its first two steps of 15 s was 2.7 and 1.5 s, against 7.3 and 3.5, and their slowest query 14.4 s, against 26.5.
- **The healthy p99 is worse than in the first runs, and I could not isolate why.** The disks read the same bytes in the same number of requests. The clients took 17% more CPU time
  and the nodes 12% less, so the hosts differed. Both runs also had a slow stretch, from 180 and from 240 s on, which sets most of these p99s, and which the first runs did not have.
  The hosts' other tenants and a regression are both possible; the two commits did not alternate on the same hosts. So the ratios of the last row owe much to a worse denominator:
  against the first healthy run they are 2.0, 4.2, 1.3 and 2.8.
- **Throughput per node** rose to 6.09 queries/s, which is 0.69 of the earlier commit's 8.77 at 40 nodes, and presumably less of this commit's. The clients received 1.15 times the
  bytes that the disks read. The guess about the bound on bytes in flight is therefore neither confirmed nor fixed.
- Hedged reads of 10 genomes' GT, which had been 226 per query without a fault, were 13.

The release did not run on these hosts.
