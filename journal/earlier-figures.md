# Earlier figures

Two former versions of `docs/performance.md`, the later one first. Some of their scripts have since become scenarios of
`bench/runner.py`, and are in the named commits.

## The performance page at commit e712ad1

Each target with its measured value; [Benchmarks](../docs/internals/benchmarks.md) has the methods. A figure is one run unless
it has a range or a list, and a miss is **bold**. † marks a figure from a loaded machine, where times vary by up to 1.5×.
No query in these runs failed or had a wrong answer.

| Set-up | Hardware |
|---|---|
| One machine | A 32-core Zen 5 virtual machine with 128 GiB, which runs the servers too |
| 48 servers | One-core virtual machines with caches of 22 MB and etcd on a RAM disk, and 8 four-core clients with 15 users each. A client receives about 185 MB/s, through tunnels that use the machines' cores. Processors differ by up to 2× |

The targets of the first two sections are set for 400 servers, where this version has not been measured.
Tail latency and uncapped capacity are from commit 30a9877, and most other figures from commits before it.

### Tail latency

`runner tail-latency --batches 25 --samples 1024 --sites 105000 --rate 15.5 --seconds 25` on two clusters of 48 servers,
with disks of 32 MiB/s. The rate is half of version 0.1.0's capacity. Each version had 2 healthy runs, and 5 in which one voter
and two other servers were killed or paused during an ingest; the versions alternated. A gene takes 195 MB.

| p99, s | Healthy: 0.1.0 | Now | 3 down: 0.1.0 | Now | ÷ 0.1.0, target ≤ 0.5 | ÷ healthy, target ≤ 1.5 |
|---|---|---|---|---|---|---|
| Gene, all fields | 9.09 | 4.54 | 9.61 | 4.72 | 0.49 | 1.0 |
| Gene, GT | 2.44 | 0.66 | 4.66 | 1.79 | 0.38 | **2.7** |
| Variant, all fields | 1.33 | 0.26 | 2.49 | 1.92 | **0.77** | **7.4** |
| Variant, GT | 0.75 | 0.34 | 1.6 | 1.2 | **0.75** | **3.5** |
| Exon list, all fields | 3.77 | 0.67 | 4.15 | 2.88 | **0.69** | **4.3** |
| Exon list, GT | 2.31 | 0.33 | 3.62 | 2.23 | **0.62** | **6.8** |
| Gene of 100 samples, all fields | 0.58 | 0.32 | 1.53 | 0.75 | 0.49 | **2.3** |
| Gene of 100 samples, GT | 1.3 | 0.27 | 1.14 | 0.61 | **0.54** | **2.3** |
| 1 or 10 genomes | 1.64 | 0.51 | 2.59 | 0.99 | 0.38 | **1.9** |
| All classes | 7.1 | 3.13 | 7.64 | 3.7 | 0.48 | 1.2 |

The columns pool 764 and 1,919 queries; in a class with under 100, p99 is the maximum. The coordinators ran at nice 10, as
their systemd unit sets. Whole genes are bound by their client's link. Small queries are slowest in the first seconds after a failure,
when one-core nodes decode whole sample-major units and parity. In one pair of runs a variant was worse than in 0.1.0: 1.93 s
against 1.07. [The journal](degraded-tail.md) has the runs.

### Many users

| Measure | Target | Measured | Set-up | Command |
|---|---|---|---|---|
| Capacity ÷ 0.1.0's, uncapped disks | ≥ 2 | **1.3**: 43.6 queries/s | 48 servers | `runner capacity` |
| Disks of 12 MiB/s | ≥ 1.5 | **0.95** | 48 servers | |
| Network bytes ÷ useful: the mix; an exon list; a variant | ≤ 1.15; 2.5; 10 | 1.10 to 1.12; 1.7; 3.9 | 48 servers | `runner network-bytes` |
| Cold lookup ÷ 0.1.0's time | ≤ 0.25 | **0.38 to 0.48**: 62 to 86 ms | 400 nodes on one machine | `runner cold-lookup` |
| | | **0.67**: 0.14 s | 48 servers | |
| Hot region: other users' p99 ÷ normal, beside 80 scans; 80 `calls` | ≤ 1.5 | **2.8; 2.4** | 48 servers | `runner hot-region hot-calls` |
| Overload: scans/s ÷ the peak, at 2,880; 5,760 sessions | ≥ 0.9 | **0.74** and 0.96; **0.61**. Normal 2 s later. Measured before queued plans shared quorum checks | One machine | `overload` |
| One sample's scan at 130 batches ÷ at one | ≤ 1.5 | 1.06† | One machine | `many_batches` |
| Node: GB/s; core-seconds per GB | ≥ 3; ≤ 1.0 | 3.1 to 3.4; **1.2 to 1.3** | One machine | `node_throughput` |

Whole genes are nine tenths of the mix's bytes, and both versions receive and decode them alike. That limits the gain in
capacity to about 1.7, and computing on the nodes saves no disk reads. At saturation a gene's median is 10.8 s, against
7.1 in 0.1.0.

### One gene or one genome

On one machine, with AVX-512. No gene of 500,000 samples at its full length, and no genome of 600 M rows, has been timed.

| Measure | Target | Measured | Command |
|---|---|---|---|
| Dense gene: cells per core-second ÷ bcftools', CLI | ≥ 3.5 | **2.5**†; with AVX2 1.7† | `decode_speed` |
| Serial work per cell, ns | ≤ 0.1 | **0.35 to 0.87**† | |
| `-Ob` ÷ 0.1.0's speed; its size | ≥ 6; ≤ 1.12 | 6.3†; 1.09 | |
| GT to PGEN per core ÷ pgenlib's reader | ≥ 2 | **0.74**† | |
| Sparse gene: `calls` ÷ the speed of 0.1.0's `view -Ou`; with `--max-af 0.01` | ≥ 6; ≥ 10 | **3.9 to 5.7; 6.3 to 9.6**, on 48 servers before bit-packed GT | `runner sparse-gene` |
| The same on one machine, with 24 emulated disks of 32 MiB/s | | **2.3; 2.9**† | |
| Genome: rows per core-second ÷ 0.1.0's with 4; 15 INFO keys, CLI | ≥ 3 | **1.3 to 1.6; 1.7**† | `genome_speed` |
| Python `scan` | ≥ 3 | **2.2; 2.7**† | |
| `--non-reference`: 0.1.0's client CPU ÷ now | ≥ 10 | **2.6 to 4.4; 5.7**† | |
| Received bytes | ≥ 10 | **5.5 to 7.7**; 10.5 | |
| With the nodes' CPU | ≥ 4 | **1.0 to 1.4; 1.8**† | |
| One genome ÷ concurrent ones | ≥ 0.8 | **0.31 to 0.50**† | `single_scan` |
| Shards: 16 clients ÷ the disks | ≥ 0.8 | **0.78** to 0.80† | `runner shards` |

A dense gene spends a quarter of its time on fresh memory pages and on OpenSSL 3.0's cipher
([journal](dense-gene.md)). A genome's profile is flat, and its codec, transport and nodes alone would allow
3.2 times ([journal](column-batch.md)).

### Ingest

| Measure | Target | Measured | Command |
|---|---|---|---|
| One batch on 16 hosts, M cells/s | ≥ 560 | 754 for 71 s, or 4.4 hours for a full batch | `runner ingest` |
| 8 hosts ÷ 8 × one host | ≥ 0.85 | **0.78** | |
| The mix's p99 ÷ that without the ingest | ≤ 1.5 | 1.10; **1.65 to 2.0** in 4 short classes | |
| Written ÷ stored; machines written at once | ≤ 1.05; ≤ 80 | 1.000; 62 | |
| The CLI ÷ `bcftools view -Ob`, one machine | ≥ 3 | 3.4 to 3.5 for 26 s on 32 cores; 5.0 for 56 s on 8 | `runner ingest-speed` |

The first four rows are from 100 servers with uncapped disks and ingest hosts of 8 cores, each with a part of 20,000
samples and 168,000 sites ([the command](ingest-parts.md#on-real-hosts)). So short a part sends half of its
bytes after its encoding has ended, and the batch waits for the slowest host. One host is bound by its CPU, at 115 ns a cell.

### Storage

The stored bytes are both layouts, parity, site columns, indexes and checksums. The BCF is one bgzipped
file without redundancy. The limits are 1.0 times the BCF and 2.2 times one layout, or 2.25 for GT alone.

| `storage_cost --cells 1e9`, 20,000 samples | Bytes per cell | ÷ BCF | ÷ one layout |
|---|---|---|---|
| GT:AD:DP:GQ:PL | 4.32 | 0.857 | 2.125 |
| GT:DS | 0.132 | 0.765 | 2.159 |
| GT | 0.0245 | 0.831 | 2.238 |

The table is version 0.1.0's. With site chunk format 2 a store is 0.5% to 1.5% smaller. At the codec's level, five public files take 0.48 to 0.96 times their BCF; they informed its design, so they are
not held-out data. Values that nothing can compress take about 2.15 times.

### Repair and memory

| Measure | Limit | 40; 120 emulated disks | Command |
|---|---|---|---|
| Sources per tile chunk | 1 | **1.36; 1.13** | `maintenance_traffic` |
| Sources at once | ≤ 80 | 77; 69 | |
| Read ÷ lost bytes | ≤ 2.5 | **2.80; 2.66** | |
| Scan throughput kept | ≥ 0.85 | **0.80**; 0.89 | |

These are from an `-O1` build†. A tile that loses both layouts needs 17 sources, and 3 lost machines
hit more such tiles in a small cluster.

With `--memory-limit 1G`, the peak RSS is 1.0 to 1.03 GiB for a gene of 500,000 samples, at most 475 MiB for a genome of
9.5 M rows, and 806 to 976 MiB for an ingest. The limit on it is 1.25 GiB.

### Not measured again since version 0.1.0

| Measure | Target | 0.1.0 | Command |
|---|---|---|---|
| Disk share of regions; genomes, on 400 servers with disks of 4 MiB/s | ≥ 0.9 | **0.81; 0.46** | `fidelis-load --sweep` |
| On 24 servers with disks of 32 and 12 MiB/s | | 0.92; 0.92 | |
| Throughput per server at 400; 1,000 emulated disks ÷ at 24 | ≥ 0.9 | **0.89** to 0.98; **0.88** to 0.99 | `cluster_scaling` |
| Planning p99 at 1.5 PB and 1,000 nodes, ms | ≤ 20 | 5 to 19 | `fidelis-planning` |
| Python `read` ÷ zarr-python: a region; one sample | | 6.5 to 28; 14 to 18 | `query_interfaces` |
| `count` ÷ bcftools: 200 M cells; one small gene | | 59 to 120; 7 | `count_speed` |

A coordinator loads that catalog of 1.5 PB in 21 s, and holds it in 1.1 GB.

### At 300 TB

These are projections. If 300 TB of BCF compresses like real joint-called files, the store takes 225 to 290 TB, or
0.55 to 0.7 TB on each of 400 servers. One dense scan is then bound by its client: a gene of 20 billion cells takes about
200 core-seconds. [Shards](../docs/reference/querying.md#shards) and [Dask](../docs/reference/python.md#dask) spread it over many clients, and
[`calls`](../docs/reference/calls.md) leaves the decoding to the nodes.

## The performance page at commit 7881f19

These figures precede the cost model, site chunk format 2 and the columnar writers. Those named T1 to T10 are
from version 0.1.0 or earlier.

Each figure is one run unless it has a range. The load driver checks every answer against the
generator. Run a script with `make bench NAME=script ARGS="..."`; each has `--help`.

| Set-up | Hardware |
|---|---|
| One machine | A 32-core AMD EPYC virtual machine with 128 GiB: Zen 5 with AVX-512, or where stated Zen 3 with AVX2 |
| Real machines | Virtual machines: 1-core servers with capped disks, and 8-core clients. Tunnels carry the traffic, and a client receives 180 to 260 MB/s. Processors differ by up to 2× |

Figures marked † are from 400 or more real machines, at commit 305747b or before; the read path,
placement and planning have changed since. Those from 100 real machines, and T2 on 24, are from commit
f78ff2c, before the present disk scheduling and repair order.

### Against version 0.1.0

Commit f92fc52 against 0.1.0 on three clusters of virtual machines. Each has 48 one-core servers with
caches of 22 MB and etcd on a RAM disk, and 8 four-core clients with 15 users each. A cluster ran 0.1.0 and
then this version, with the same data and traces; three values are those of the three clusters. Each of
its nine client hosts, host 0 included, ran:

```sh
runner.py SCENARIO --batches 25 --samples 1024 --sites 105000 --seed 81 --warmup-seconds 8 --seconds 25 ...
```

The seeds were 81 to 83, and `capacity` ran for 15 s. The store takes 11 GB, and a gene 195 MB. No query failed
or had a wrong answer. The targets for tail latency, the lookup and the gene are set for 400 servers, where this
version has not been measured; nor has it with killed or partitioned machines, slow disks, or `--realistic`.
[The journal](release-comparison.md) has all runs.

| Measure | 0.1.0 | Now | Ratio | Target | |
|---|---|---|---|---|---|
| Tail latency: p99 of all classes, healthy, s | 5.1, 20.1, 5.8 | 3.0, 6.2, 3.8 | 0.59, 0.31, 0.65 | | |
| With 3 machines paused in an ingest, s | 10.3, 29.6, 8.6 | 3.3, 24.7, 5.3 | 0.32, 0.83, 0.61 | ≤ 0.5 in each class | **Missed** |
| Paused ÷ healthy | 2.0, 1.5, 1.5 | 1.1, 4.0, 1.4 | | ≤ 1.5 in each class | **Missed** |
| Capacity: uncapped disks, queries/s | 32.9, 34.5, 26.2 | 32.8, 26.8, 27.4 | 1.00, 0.78, 1.05 | ≥ 2 | **Missed** |
| Disks of 12 MiB/s | 25.5, 31.4, 23.1 | 29.2, 29.3, 24.8 | 1.15, 0.93, 1.08 | ≥ 1.5 | **Missed** |
| Network bytes ÷ useful: the mix | 1.74 | 1.17 | | ≤ 1.15 | **Missed** |
| An exon list; its GT alone | 13.6; 58 | 1.7; 2.0 | | ≤ 2.5 | Met |
| One variant; its GT alone | 379; 1,902 | 3.9; 32 | | ≤ 10 | Met, but for GT |
| Cold lookup: median of 11, s | 0.21, 0.24, 0.27 | 0.19, 0.14, 0.15 | 0.89, 0.56, 0.55 | ≤ 0.25 | **Missed** |
| Sparse gene: `view -Ou`, now `calls`; median of 3, s | 2.7, 4.9, 4.0 | 0.69, 0.86, 0.82 | Speed 3.9, 5.7, 4.9 | ≥ 6 | **Missed** |
| `calls --max-af 0.01` | | 0.43, 0.51, 0.49 | Speed 6.3, 9.6, 8.1 | ≥ 10 | **Missed** |

Network bytes are the payloads that the clients counted in the three healthy traces. The gene goes to a RAM
disk: 1.3 GB from `view -Ou`, which now takes 3.5, 5.1 and 4.4 s, and 0.17 GB from `calls`.

The traces run at half of 0.1.0's uncapped capacity, on disks of 32 MiB/s. One voter and two other servers are
paused. These are the three clusters' queries together; with under 100 in a class, p99 is the maximum.

| p99, s | Queries | Healthy: 0.1.0 | Now | Paused: 0.1.0 | Now |
|---|---|---|---|---|---|
| Gene, all fields | 180 | 24.7 | 8.1 | 33.6 | 26.9 |
| Gene, GT | 189 | 9.5 | 2.6 | 12.4 | 13.2 |
| One variant, all fields | 167 | 4.6 | 0.43 | 8.6 | 13.0 |
| One variant, GT | 160 | 4.6 | 0.50 | 4.5 | 12.3 |
| Exon list, all fields | 83 | 11.6 | 2.0 | 25.2 | 28.7 |
| Exon list, GT | 72 | 10.9 | 0.90 | 15.4 | 24.7 |
| Gene of 100 samples, all fields | 83 | 4.0 | 0.84 | 6.5 | 8.7 |
| Gene of 100 samples, GT | 102 | 3.6 | 0.70 | 4.9 | 7.9 |
| 1 or 10 genomes | 146 | 2.0 | 0.59 | 13.5 | 3.6 |
| All classes | 1,182 | 10.6 | 5.1 | 20.6 | 22.4 |

**A server without spare CPU is now the limit.** Nodes decode the cells of lookups and exon lists, and here seven
of them share their one core with a voter. One such server was saturated in the second cluster's paused
run, which sets the whole last column; on the other two clusters the slowest variant took 0.7 and 2.0 s, against 4.5
and 7.0. At saturation it happens on all three, with the mean server half idle: a variant's median is then 2.1 to 4.5 s
against 0.7 to 2.0 in 0.1.0, and an exon list's 9 to 14 s against 2.8 to 5.6, while a gene's falls from 7 to 9 s to 2.1 to 2.5.

### Other targets

The scan figures in this table were measured before nodes evaluated queries, and have not been repeated.

| | Measure | Target | Measured | |
|---|---|---|---|---|
| T1b | p99 ÷ the best peer's | ≤ 0.5 region, ≤ 0.02 sample | 0.59 to 0.72, and 0.023 to 0.024 | **Missed** |
| T2 | Useful bytes ÷ disk bandwidth, region and genome | ≥ 0.90 | 24 real machines: 0.92 and 0.92. 100: 0.89 and 0.99. 400†: 0.89 and 0.66. Emulated, 24: 0.84 and 0.86; with seeks: 0.85 and 0.89 | Partly **missed** |
| T2b | One scan ÷ its lowest limit | ≥ 0.8 | Region 0.50 to 0.58, genome 0.25 to 0.30 | **Missed** |
| T3 | Cells per core-second ÷ the best peer's: region, GT region, sample | ≥ 4, 2, 2 | Library: 2.8; 0.95, or 2.2 from a GT-only batch; 2.5. CLI: 2.6, 0.17 or 0.40, 1.8 | Partly **missed** |
| T4 | Stored bytes ÷ BCF; ÷ one layout | ≤ 1.0; ≤ 2.2 | 0.77 to 0.86, real files 0.48 to 0.96; 2.13 to 2.16, but 2.24 for GT only | Met, but for the 2.24 |
| T5 | Written ÷ stored; machines written at once; older bytes rewritten | ≤ 1.05; ≤ 80; 0 | 1.000; 52 to 80; 0 | Met |
| T6 | Ingest speed ÷ `bcftools view -Ob` | ≥ 2 | Library 2.1 to 2.3, or 1.8 to 1.9 with AVX2; CLI 1.2 to 2.1. A full batch takes 26 hours, not 6 | Partly **missed** |
| T7 | Repair: sources per chunk; at once; read ÷ lost; scans kept; rate ÷ one disk | 1; ≤ 80; ≤ 2.5; ≥ 0.85; ≥ 5 | 400 emulated disks: 1.3; 60; 2.9; 0.96; 6.1. Read ÷ lost on real machines: 2.33 to 2.48†, and 2.7 on 100 | Partly **missed** |
| T8 | Hot region: disk ÷ region bytes; busiest ÷ mean; others' p99 | ≤ 1.1; ≤ 1.5; ≤ 1.5 | 400 emulated disks: 1.06; 1.34; 77. Real machines†: 1.05; 1.99; 0.88 | Partly **missed** |
| T9 | Throughput per server ÷ that at 24, region and genome | ≥ 0.9 | 100 real machines: 0.97 and 1.07. Emulated, 400: 0.89 to 0.96 and 0.89 to 0.98; 1,000: 0.96 to 0.99 and 0.88 to 0.96 | At the limit |
| T9 | Planning p99 at 1.5 PB | ≤ 20 ms | 5 to 12 ms with parsing; 17 to 19 ms on another machine | Met |
| T10 | Peak memory at 10× the sites ÷ at 1× | ≤ 1.2 | Region scan 1.16 to 1.29, genome 1.38 to 1.73, ingest 1.13 to 1.36, all under their limits. Node 1.00 to 1.17 in scans, 1.32 to 1.39 in an ingest | Partly **missed** |

### Storage (T4)

`storage_cost --cells 1e9`: 20,000 samples by 47,663 sites on 24 machines, counted with `du`. The
stored bytes are both layouts, parity, site columns, indexes and checksums. The BCF is one bgzipped
file at the default level, with no redundancy.

| Profile | Bytes per cell | ÷ BCF | ÷ VCF Zarr | ÷ one layout |
|---|---|---|---|---|
| GT:AD:DP:GQ:PL | 4.32 | 0.857 | 0.888 | 2.125 |
| GT:DS | 0.132 | 0.765 | 0.437 | 2.159 |
| GT | 0.0245 | 0.831 | 1.545 | 2.238 |

The Zarr column is from `--cells 2e8 --zarr`. GT alone takes 2.220× one layout with 4 times the sites.

Batches of extreme shapes, from `storage_cost --samples 50,100000 --profiles all --cells 3e8` on Zen 3.
The scans are whole `view -Ou` processes.

| Samples | ÷ BCF | Ingest | Region | Genome |
|---|---|---|---|---|
| 50 | 0.712 | 2.9 s, 1,722 MiB | 0.02 s, 31 MiB | 0.15 s, 308 MiB |
| 100,000 | 0.874 | 2.9 s, 5,495 MiB | 0.38 s, 964 MiB | 0.03 s, 24 MiB |

`fidelis-codec FILE` gives the same ratio at the codec's level, without page checksums and padding.
These public files informed the codec's design, so they are not held-out data.

| File, from the tests of | Fields | Samples | ÷ BCF |
|---|---|---|---|
| cyvcf2 | GT:AD:DP:GQ:PGT:PID:PL | 189 | 0.96 |
| Hail | GT:AD:DP:GQ:PL | 100 | 0.93 |
| Glow (1000 Genomes) | GT:AD:DP:GQ:PL | 2,535 | 0.75 |
| gwasurvivr | GT:DS:GP | 500 | 0.48 |
| vcflib (1000 Genomes) | GT | 2,504 | 0.74 |

At this level the generator's profiles give 0.67 to 0.85, and a synthetic file with local alleles
0.73. Values that nothing can compress take about 2.15×.

### Concurrent scans (T2, T9)

On real machines each client ran `fidelis-load --sweep`.
Nodes hold about 100 MB of each layout in the default geometry, cache 10 MB, and have the
[settings](../docs/internals/node.md#tuning-keys) for their kind of disk. The ratio is to the disks' cap; `dd` got 75% to
97% of the cap. The cap is lowered until the clients can keep up: a genome costs them about 90 ns a row.

| Servers, cap | Scan | Useful MB/s | ÷ cap | Read amplification | M cells/s | Client cores |
|---|---|---|---|---|---|---|
| 24, 32 MiB/s | Region | 740 | 0.92 | 1.06 | 370 | 7 |
| 24, 12 MiB/s | Genome | 279 | 0.92 | 1.05 | 135 | 13 |
| 24, 32 MiB/s and 150 requests/s | Region | 705 | 0.87 | 1.06 | 353 | 6 |
| | Genome | 346 | 0.43 | 1.06 | 166 | 16 |
| 100, 6 MiB/s | Region | 561 | 0.89 | 1.06 | 284 | 7 |
| 100, 8 MiB/s | Region | 732 | 0.87 | 1.06 | 370 | 8 |
| 100, 3 MiB/s | Genome | 310 | 0.99 | 1.03 | 151 | 19 |
| 400†, 8 MiB/s | Region | 3,001 | 0.89 | 1.17 | 1,413 | 56 |
| | Genome | 2,218 | 0.66 | 1.07 | 1,084 | 146 |
| 1,000†, 3 MiB/s | Region | 2,429 | 0.77 | 1.08 | 1,225 | 44 |

On 100 machines, the disks supplied 98% of the regions' bytes. For genomes that share was 83%, counting
a warm-up in which the clients shared the site columns, so the 0.99 is somewhat high. The † rows count
a record twice where two windows shared it, which favors them. A genome's extent is about 130 kB in
these stores, where 150 requests a second need 224 kB; at full size it is 1 MiB.

`disk_throughput` and `cluster_scaling` run this on one machine with emulated disks. They count the bytes
at the disks, and allow no more than the busiest disk can sustain, which is stricter than the figures above.

| Command | Nodes | Region: useful ÷ bandwidth | Genome |
|---|---|---|---|
| `disk_throughput --samples 1024 --sites 330000 --disk-rate 12`, two runs | 24 | 0.84 | 0.85 to 0.87 |
| `disk_throughput --disk-requests 150`, the [geometry for rotating disks](../docs/reference/ingest.md#geometry) at an eighth of its size | 13 | 0.85 | 0.84; 0.89 on a disk 4 times slower |
| `cluster_scaling --seconds 15`, three runs | 24 | 0.86 | 0.63 to 0.66 |
| | 400 | 0.77 to 0.82 | 0.58 to 0.61 |
| | 1,000 | 0.83 to 0.85 | 0.57 to 0.62 |

These stores are small. Regions are read in whole blocks, 1.07 to 1.11 times their bytes, and the busiest
disk has 1.07 to 1.14 times the mean. `cluster_scaling` has extents of 12 KiB, which cost 1.4 times their bytes
in whole pages.

### Ingest and repair (T5 to T8, T10)

| Mechanism | Measure | Off | On | Command |
|---|---|---|---|---|
| Write window | Machines written at once, of 400 on one machine | 120 | 52; 80 with small tiles | `maintenance_traffic` |
| Transfer limits | Sources at once; scans kept, of 40 on one machine | 52; 0.89 | 33; 0.99 | `maintenance_traffic` |
| Placement across batches | Busiest ÷ mean per region, 400 simulated | 2.33 | 1.37 | `fidelis-simulate-maintenance` |
| Shared reads | Disk ÷ region bytes for 81 scans, 400 emulated disks | 87 | 1.06 | `runner hot-region`; off with `--node-options '{"share_reads": false}'` |
| | Other users' p99 ÷ normal, 400 real machines† | 6.4 | 0.88 | |
| | The same with 400 emulated disks | 37 | 77 | |

The first two rows and the 2.33 are from commit 305747b or before. Bytes written exclude the temporary
files of a transposition. T7's emulated figures are from a repair of only 14 MB, in which one tile that
loses both layouts, and so needs 17 sources, outweighs the rest; [the journal](repair-scheduling.md)
has the command.

T8's are from version 0.1.0's `hot_region --machines 400 --batches 5 --samples 11520 --sites 22000 --genes 4 --disk-rate 4
--hot-cores 20 --rate 8 --warmup-seconds 10 --seconds 25`. There the other users share 12 cores with 400
nodes that send 1.3 GB/s, which is the likely cause of their p99 but has not been shown. A tile is not
split, so a hot region's busiest server sends about one tile more than the mean.

`ingest_speed --samples 20000 --cells 3e8 --repeats 3`, with the 24 machines on the same 32 cores:

| Sites | Interface | Speed ÷ bcftools, AVX-512 | AVX2 | CPU per cell |
|---|---|---|---|---|
| 14,291 | Library | 2.09 to 2.27 | 1.78 to 1.94 | 105 and 130 ns |
| | CLI | 1.22 to 1.74 | 1.89 to 2.08 | 150 and 120 ns |
| 142 | Library | 0.30 to 0.35 | 0.30 to 0.34 | |
| | CLI | 0.08 to 0.11 | 0.27 to 0.34 | |

The CLI with AVX-512 runs first in each round, and spent over half of its time in the kernel, probably on
memory that the hypervisor had reclaimed. Inflating the input, encoding, verifying and hashing need about
43 ns a cell, and an ingest keeps about 14 cores busy. A small batch takes 0.3 s to connect, sync and commit.

| Peak memory, MiB | 1× the sites | 10× | Command |
|---|---|---|---|
| Ingest, default limit | 1,561 | 1,767 | `ingest_memory --cells 5e8` |
| Ingest, `--memory-limit 2G` | 616 | 838 | |
| The largest node meanwhile | 101 | 141 | |
| Region scan, 32 threads | 239 | 282 | `scan_memory` |
| Genome scan | 42 | 58 | |

Only the larger batch encodes and writes at once, and the shorter genome does not fill its read-ahead.

### One client (T1b, T2b, T3)

`decode_speed`, in M cells per core-second with the nodes' CPU; medians of 3, with the ratio to the best
peer. A region has 20,000 samples and 3,800 sites, and a genome 2.7 M rows. Savvy, zarr-python and plink2
were slower than bcftools. [The journal](peer-comparison.md) has the ranges.

| Scan | `view -Ou` | Library | Best peer | Library ratio, AVX2 on Zen 3 | `fidelis-codec` alone |
|---|---|---|---|---|---|
| Region, all fields | 104; 2.6 | 112; 2.8 | 40 (bcftools) | 1.7 | 319 to 350 |
| Region, GT | 587; 0.17 | 3,220; 0.95 | 3,391 (pgenlib) | 0.72 | 9,440 to 11,140 |
| Region of a GT-only batch | 1,323; 0.40 | 7,237; 2.2 | 3,338 (pgenlib) | 1.2 | 11,450 to 18,610 |
| Genome, all fields | 4.1; 1.8 | 5.8; 2.5 | 2.3 (a BCF per sample) | 2.2 | 36 to 44 |
| Genome, GT | 4.3; 1.5 | 7.2; 2.5 | 2.9 | 2.2 | |
| Region of 2,000 samples, all fields | 57; 2.0 | 109; 3.8 | 29 | 2.1 | |
| The same, GT | 104; 0.04 | 1,082; 0.47 | 2,310 | 0.35 | |
| Genome of 100,000 sites | 1.0; 0.51 | 4.1; 2.1 | 1.9 | 2.6 | |

Starting `view` and connecting take 13 to 18 ms, which decides its short scans; the figures for Zen 5 are from
commit f78ff2c, when they took 20 to 40. `peer_latency --machines 12 --batches 3 --samples 4096 --sites 48000`
measures T1b through the CLI: in three runs on Zen 3 the slowest gene takes 121 to 133 ms against 168 to 225
for bcftools, which reads the three batches in parallel and does not merge them. The slowest genome takes 32 to
33 ms against 1,355 to 1,386.

`single_scan --batches 1`, two or three runs on Zen 3:

| Scan | Options | Useful MB/s | Lowest limit, MB/s | T2b |
|---|---|---|---|---|
| Region, all fields | `--samples 1024 --sites 1000000 --genes 6` | 1,010 to 1,141 | Disk, 1,970 to 2,028 | 0.50 to 0.58 |
| Region, GT | The same | 157 to 160 | Decoding, 1,253 to 1,407 | 0.11 to 0.13 |
| Genome, all fields | `--samples 64 --sites 16000000 --genes 90` | 248 to 323 | Decoding, 936 to 1,076 | 0.25 to 0.30 |

The decoding limit is one thread's rate times 32, of which even six concurrent genome scans reach only 0.5
to 0.7. Four round trips precede a scan's first block.

At the minimum size of 10 billion cells (`scan_summary`: 5 batches of 1,024 samples, 2.2 M sites, 46.8 GB on
a RAM disk, 24 machines):

| Scan | M cells/s | Client cores | p50, p99 among 120 users at 30 queries/s |
|---|---|---|---|
| Region, all fields | 884 | 12 | 84, 357 ms |
| Region, GT | 10,129 | 17 | 21, 161 ms |
| Genome, all fields | 258 | 24 | 33, 143 ms |
| Genome, GT | 572 | 23 | 30, 70 ms |

| Interface | Result | Command |
|---|---|---|
| Python `read` ÷ zarr-python | Region 6.5 to 28×, one sample 14 to 18× | `query_interfaces --sites=60000` |
| Python ÷ the C++ library | 0.50 to 2.0×; under 0.9× in 10 of 12 cases, by 1 to 5 ms, for a fixed cost per call and string objects | the same |
| CLI and bcftools, a gene of 3,777 rows by 2,000 | `-Ou` 69 and 81 ms; `-Ov` 101 and 524; `-Ob` 527 and 644 | the same |
| CLI and bcftools, 36 rows | 39 and 8.2 ms; a connected client takes 6.6 | the same |
| `count` ÷ bcftools; its bytes ÷ a scan's, at commit 305747b | 59 to 120×, 0.2% to 0.8%. One gene of 1,000 samples: 7×, 1.3% | `count_speed --cells 2e8` |

### Planning (T9)

`fidelis-planning`, with one real etcd member, 125 batches, 12.4 M chunks, 1,000 nodes and 4 concurrent
clients. A coordinator loads this catalog in 21 s and holds it in 1.1 GB; etcd's database is 1.4 GB.

| Plan | p99 until received | With parsing |
|---|---|---|
| A gene across 2.5 M samples, manifests cached | 8.6 ms | 10.1 ms |
| One genome | 5.0 ms | 5.7 ms |

On another 32-core machine the first two took 17.4 and 19.3 ms with parsing. A coordinator indexes the
sample names at its first plan that names one, and afterwards only those of new batches.

With 3 voters lost, the etcd leader among them, the longest request takes 0.03 s if they were killed and
0.18 s if paused (`catalog_stall`). With 1,000 nodes, 30 concurrent ingests and all 7 voters on 2 cores, no
ingest fails and a catalog read has a p99 of 0.31 s (`catalog_overload --voter-cores 2`).

### Many batches

`many_batches` stores 130 batches of 20,000 samples with 64-character names and 3,366 contigs on 7 local
machines, and checks `samples`, `view`, and `view -S` and `count -S` with 2 M names. It alternates
`view -s` of one sample, on about 100 sites, between that store and one of a single batch. These
ratios are from an `-O1` build on a loaded 32-core machine:

| 130 batches ÷ 1 batch | Median of 5 rounds | Worst |
|---|---|---|
| Elapsed time | 1.06 | 1.18 |
| Client CPU time | 1.00 | 1.03 |
| Planning time on the coordinator | 1.06 | 1.34 |
| Bytes to and from the coordinator (169 kB) | 1.00 | 1.00 |

In a round before those, in which the coordinators built their indexes, the mean plan took 16 ms
against 2 ms.

### Overload

`overload`, with all 7 coordinators on one core and sessions that all connect at once. The target, 0.9 of the
peak at 30 times the saturating concurrency without a failed scan, is **missed** (`journal/overload.md`).

| Sessions | Commit | Scans/s ÷ the peak | Failed scans | Normal latency after |
|---|---|---|---|---|
| 1,440, one run | 02b2738 | 1.12 | 0 | 1 s |
| 2,880, two runs | 02b2738 | 0.83 and 0.84 | 0 | 2 s |
| 5,760, one run | 2fce85c | Not measured | 23 | Not measured |

The peak is 2,000 to 2,300 scans/s. The ratios are those after `--ramp-seconds 22`. During that time the
sessions connect, and the ratio is 0.30 to 0.62.

### At 300 TB

These are projections. If 300 TB of BCF compresses like the real joint-called files, the store takes
225 to 290 TB, or 0.55 to 0.7 TB on each of 400 servers, and each layout is 105 to 135 TB. A 200 kb
region of 500,000 samples is then about 8 GB and a genome about 240 MB.

At that size one scan is bound by its client and not by the disks. The region's 20 billion cells take
about 7 s on a 10 Gbit/s link, and 180 to 270 core-seconds. A genome's 600 M rows take about 100
core-seconds, and its site columns are several times larger than its cells. A weekly batch of 12 trillion
cells takes 26 hours on 32 cores, so 6 hours need five ingest machines, each with a
[part](../docs/reference/ingest-parts.md) of the regions.
