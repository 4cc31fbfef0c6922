# The main benchmark

[Benchmarks](../docs/internals/benchmarks.md) has the method. Unless stated, every figure here is of version 0.2.0 (commit 94cd9eca). No query of a
finished run failed or had a wrong answer.

## Problem

The earlier scenarios hid the main job's largest costs. Their batches shared one site list, their disks had no seeks, their genomes
skipped the site columns, their users shared one process, and their output went to /dev/null.

## Options

| Question | Chosen | Rejected |
|---|---|---|
| Disk emulation | A preloaded library below `pread` and `pwrite`, set through a mapped file. It is the same for every version, a disk can become slow at any moment, and a node sees only timing | The node's `disk_bytes_per_second` keys: fixed at its start, visible to it, and 0.2.0 charges a seek for an adjacent request. They remain for the tests and the other scripts |
| Link emulation | The same library, below `read`. A process shares its link with its commands | `tc`, which needs root and a namespace per process |
| Dense queries | The installed C++ API, compiled against either version | A `view` process each: padding absent cells and the pipe cost several times the scan. 0.2.0's own `fidelis-load` checks no site column and keeps its indexes |
| Sparse queries | The CLI, at about 0.1 core-seconds per start | Internal classes, which differ between versions |
| Expected answers | Additive checksums per site, batch and sample, from the generator and a model of the matrix, once per store | Recomputing after each run: about 3 core-seconds per gene. One version's output: it shares that version's bugs |
| Gene size | A quarter of a true one, with rates scaled alike: 17.7 GB in 2,646 chunks | True genes: 50 GB, and a quarter of the queries per minute |
| State between cases | A new cluster on hard links to the chunks | Restoring the machines: repairs would change the next case's placement |
| Drawing classes and genes | Low-discrepancy sequences, since a process runs only tens of queries | Independent draws |

## Wrong guesses

- **CPU time.** The first time factors, 2 for SSDs and 0.25 for HDDs, assumed 0.3 core-seconds per query. At saturation the dense mix
  takes 1.3 and the full mix 2.3 to 3, and caches and shared reads serve up to half of the bytes. The factors are now 8 and 1.
- **That two profiles could share 32 cores.** On 20 and 12 cores the full mix reached 7.22 and 3.97 queries/s with the disks 85% busy,
  against 10.7 and 7.33 on 32. The open-loop rates below are half of the lower figures, so they are only 0.34 and 0.27 of the capacity.
- **That a factor of 8 suffices.** The SSDs are then 100% busy, but the cores 93%. Use `--slowdown 2` to compare capacities on SSDs.
- **Sampling.** Connecting to saturated nodes for each sample missed 18% of the disk bytes. The connections now precede the load.
- **Column order.** Concurrent ingests commit in any order, so the BCF checksum finds each batch by its sample names.

## The main benchmark

An otherwise idle 32-core AMD EPYC virtual machine, with the store in /dev/shm and `--seconds 100`. Unless stated, the SSD profile
had 20 of its cores and the HDD profile the other 12, at the same time.

| Capacity | Queries/s | Disks busy | Busiest link | Cores used |
|---|---|---|---|---|
| SSD, full mix | 10.7 | 100% | 56% | 29.4 of 32 |
| HDD, full mix | 7.33 | 99% | 6% | 22.5 of 32 |
| SSD, dense mix; CPU-bound | at least 12.8 | 90% | 70% | 18.2 of 20 |
| HDD, dense mix; CPU-bound | at least 7.34 | 95% | 5% | 11.5 of 12 |
| SSD, dense mix on 400 nodes; CPU-bound | at least 8.85 | 90% | 33% | 30.9 of 32 |

The last run had `--genes 8 --genome-sites 4000000 --seconds 30`, and took 3 minutes with its store.

Latency is of the full mix, at 3.61 queries/s on SSDs and 1.99 on HDDs. No pool had 300 queries, so these are **p95** in seconds. The counts were
77, 26, 76 and 179 on SSDs, and 50, 12, 43 and 101 on HDDs. Two values are runs of one trace on separately built stores and machines.

| Case | Genes | Genomes | Lookups | Sparse | Disks busy: mean, highest | Cores busy |
|---|---|---|---|---|---|---|
| SSD, healthy | 9.95; 9.59 | 7.15; 6.88 | 0.889; 0.887 | 7.49; 7.63 | 43%, 49% | 47% |
| … killed | 10.1; 13.0 | 8.00; 8.57 | 3.51; 7.41 | 10.8; 15.7 | 69%, 99% | 58% |
| … slow disks | 15.2; 19.1 | 10.4; 10.6 | 13.5; 7.99 | 28.3; 29.0 | 67%, 100% | 54% |
| … rack | 14.4 | 9.46 | 6.61 | 15.1 | 76%, 99% | 61% |
| HDD, healthy | 2.43; 2.23 | 2.16; 1.93 | 1.57; 1.38 | 2.40; 2.31 | 33%, 45% | 47% |
| … killed | 93.6; 92.7 | 53.0; 73.8 | 104; 107 | 105; 111 | 86%, 99% | 71% |
| … slow disks | 87.0; 99.9 | 13.0; 42.4 | 62.9; 88.2 | 88.2; 98.3 | 70%, 100% | 54% |
| … rack | 124 | 125 | 129 | 134 | 79%, 100% | 63% |

- The utilizations are the higher of the two runs. Healthy repeats differ by up to 4% on SSDs and 14% on HDDs. With a fault they
  differ by up to 2.1 times, and 3.3 for the 12 genomes, so one run cannot show a smaller gain.
- With a fault on HDDs, the queue at the busiest disk grows throughout the run. Those latencies depend on its duration.
- On SSDs a gene with all fields needs 6.4 s on its link, and a genome 2.5 s. That is most of their healthy latency, and a floor for any version.
- No scan failed without the rack, which has only 4 of the 40 machines. A true rack has 40.

| Row | Figure | Conditions |
|---|---|---|
| Disk share, SSD: regions; genomes | 0.87; 0.66 | 30 s. Busiest disk 100%, mean 94% and 74%; cores 62% |
| Disk share, HDD | 0.16; 0.074 | Busiest disk 100%, mean 92% and 62%; cores 69% |
| Fairness on SSDs, p95 ÷ alone by pool: 2,000 jobs | 1.6; 2.8; 3.8; 1.7 | 45 s and 11 to 81 queries a pool. CPU-bound, so upper bounds |
| … 80 scans of one gene | 1.4; 1.8; 2.6; 1.3 | The same |

One more run had the dense mix on HDDs, with `--slowdown 2 --rate 1.5 --seconds 80`, on 6 cores of a machine with a load of 400 to 800.
It used 3.2 to 4.1 cores. These are p95 of 49 genes, 18 genomes and 54 lookups:

| Healthy | Killed | Paused | A lagging batch |
|---|---|---|---|
| 22; 23; 15 | 84; 82; 98 | 106; 95; 108 | 29; 30; 29 |

Beside the lagging batch, with the disks 82% busy, maintenance got 0.15% of their bandwidth.

## Version 0.3.0 against 0.2.0

[Performance](../docs/performance.md#the-main-benchmark) has the current figures. The HDD runs were of the first version of
[slow-disk avoidance](slow-disks.md), on an idle machine. With the kill, scans and maintenance together made 17,600 seeks for 0.2.0's 100,000, and read 4.0 GB for 9.9.
The disks were 14% busy when healthy, for 66%. These runs do not separate the gains of sparse chunks, the disk model, merged reads and demanded builds.

**1,000 nodes.** `cold_start` on an idle machine gave its first right answer 5.9 s after the launch of 960 machines without rack-0, and 5.6 s without
a random 10. One run each, with a store of 1,000 tiles, and SIGKILL in place of a power cut.

Two attempts at `runner main rack --machines 1000 --users 1000` timed out in both versions. The store took 50 s, and adding the users over 400 s: each
addition sends the whole access list to every server, which kept 23 cores busy. The first guess, the ingest of 1.28 M samples, was wrong. With 64 additions at once, which
share announcements, 5 of 6 set-ups failed with "no coordinator completed the request within 30 s" (3 of 0.2.0, 2 of 0.3.0). The benchmark now adds
users while only 50 machines run, which was tried with 120 machines. A list that is sent as differences was not built; an addition costs each server about 10 ms.

The sixth run completed, on a contended host: `runner main rack --machines 1000 --racks 25 --users 1000 --processes 16 --mixes dense --disks hdd --rate 1
--seconds 30 --warmup-seconds 2 --genes 2 --genome-sites 2000000`. With 40 machines killed during an ingest, none of 33 queries failed or was wrong. The p95 was 3.8 s for 14
genes, 1.0 s for 4 genomes and 4.1 s for 14 lookups, with the disks 10% busy. So few queries use few of the users, and there is no healthy run or one of 0.2.0 to compare.

## Roofline

Each class alone, without caches; means of 3 queries, whose CPU times include the connections and the check. The limits are the queries/s
that the 40 emulated disks, the 30 links and 32 cores allow, with a seek for every request. The least binds: the disks by their bytes or
seeks, the links, or the cores.

| Class | SSD: disk MB; requests; link MB; client + node core-s | Limits | HDD: the same | Limits |
|---|---|---|---|---|
| `region/all` | 255; 2446; 251; 3.13 + 1.52 | 2.4; 4.7; 6.9: bytes | 260; 2557; 251; 2.58 + 1.00 | 1.6; 37; 8.9: seeks |
| `region/gt` | 6.71; 633; 6.07; 0.35 + 0.19 | 75; 193; 59: cores | 6.71; 633; 6.08; 0.28 + 0.18 | 7.7; 1542; 70: seeks |
| `genome/all` | 97.3; 1566; 96.5; 2.09 + 0.52 | 6.2; 12; 12: bytes | 97.6; 1566; 96.8; 1.99 + 0.42 | 2.8; 97; 13: seeks |
| `genome/gt` | 96.3; 1628; 89.1; 1.75 + 0.69 | 6.2; 13; 13: bytes | 90.1; 1493; 89.4; 1.69 + 0.42 | 2.9; 105; 15: seeks |
| `variant/all` | 6.03; 501; 0.697; 0.06 + 0.20 | 86; 1681; 123: bytes | 6.03; 501; 0.702; 0.07 + 0.23 | 9.7; 13355; 107: seeks |
| `variant/gt` | 0.933; 87; 0.592; 0.05 + 0.08 | 543; 1980; 246: cores | 0.926; 86; 0.592; 0.06 + 0.09 | 57; 15836; 213: seeks |
| `exons/all` | 143; 7450; 19; 0.36 + 1.73 | 3.9; 62; 15: bytes | 143; 7448; 19; 0.47 + 1.96 | 0.6; 493; 13: seeks |
| `exons/gt` | 27.7; 1461; 1.19; 0.19 + 0.48 | 20; 985; 48: bytes | 27.7; 1466; 1.2; 0.23 + 0.54 | 3.3; 7812; 42: seeks |
| `region-subset/all` | 4.41; 341; 2.36; 0.14 + 0.25 | 119; 497; 82: cores | 4.41; 341; 2.36; 0.15 + 0.27 | 14; 3972; 76: seeks |
| `region-subset/gt` | 2.1; 297; 1.13; 0.09 + 0.14 | 220; 1037; 139: cores | 2.1; 297; 1.13; 0.11 + 0.15 | 17; 8296; 123: seeks |
| `genome-subset/all` | 171; 3193; 169; 4.75 + 0.87 | 3.5; 6.9; 5.7: bytes | 197; 3757; 169; 4.70 + 1.55 | 1.2; 55; 5.1: seeks |
| `genome-subset/gt` | 92; 1841; 91.4; 2.15 + 0.51 | 6.5; 13; 12: bytes | 92.5; 1841; 91.9; 2.12 + 0.46 | 2.4; 102; 12: seeks |
| `calls/plain` | 326; 6395; 25.8; 1.27 + 3.53 | 1.8; 45; 6.7: bytes | 326; 6396; 25.9; 1.32 + 3.56 | 0.7; 362; 6.6: seeks |
| `calls/masked` | 319; 5944; 23.1; 1.21 + 3.19 | 1.9; 51; 7.3: bytes | 319; 6016; 23.2; 1.13 + 3.30 | 0.7; 404; 7.2: seeks |
| `calls/rare` | 281; 3488; 6.59; 0.60 + 2.93 | 2.2; 178; 9.1: bytes | 281; 3535; 6.61; 0.58 + 2.81 | 1.2; 1418; 9.4: seeks |
| `calls/masked-rare` | 566; 7220; 6.83; 0.67 + 4.80 | 1.1; 172; 5.9: bytes | 566; 7293; 6.86; 0.65 + 4.65 | 0.6; 1367; 6.0: seeks |
| `count/plain` | 6.07; 285; 2.64; 0.32 + 0.56 | 92; 444; 36: cores | 6.07; 285; 2.64; 0.29 + 0.53 | 17; 3551; 39: seeks |
| `count/masked` | 251; 2052; 2.78; 0.37 + 2.31 | 2.4; 422; 12: bytes | 251; 2076; 2.78; 0.34 + 2.11 | 1.8; 3372; 13: seeks |
| `count/rare` | 4.65; 278; 2.75; 0.32 + 0.55 | 117; 426; 37: cores | 4.65; 278; 2.76; 0.30 + 0.53 | 17; 3397; 39: seeks |
| `count/masked-rare` | 252; 1747; 2.65; 0.38 + 2.34 | 2.4; 442; 12: bytes | 252; 1722; 2.65; 0.31 + 2.21 | 2.1; 3538; 13: seeks |
| `pgen/plain` | 13.2; 487; 11.6; 1.15 + 0.24 | 43; 101; 23: cores | 13.2; 487; 11.6; 0.99 + 0.23 | 9.6; 808; 26: seeks |
| `pgen/masked` | 260; 2459; 256; 3.45 + 1.17 | 2.3; 4.6; 6.9: bytes | 260; 2458; 256; 3.09 + 0.86 | 1.6; 37; 8.1: seeks |
| `pgen/rare` | 12.7; 497; 11.5; 0.99 + 0.23 | 45; 102; 26: cores | 12.7; 497; 11.5; 0.87 + 0.23 | 9.5; 815; 29: seeks |
| `pgen/masked-rare` | 264; 2448; 260; 3.19 + 1.06 | 2.3; 4.5; 7.5: bytes | 264; 2454; 260; 3.05 + 0.82 | 1.6; 36; 8.3: seeks |

## One gene or one genome

`one_query --dense-share 0.025` to files, on 6 cores of a machine with a load of about 400. Medians of 3 runs, with the range of their
CPU time. A genome's figures are per row, of 3.5 M.

| Form | CPU ns per cell: client + nodes | Range | Disk bytes per cell | Time with 3 down ÷ healthy |
|---|---|---|---|---|
| `calls` | 4.7 + 11.6 | 16.0 to 16.6 | 2.4 | 1.8 |
| … rare and masked | 1.1 + 14.3 | 14.4 to 15.6 | 4.1 | 2.5 |
| `count` | 0.37 + 2.0 | 2.35 to 2.40 | 0.017 | 1.8 |
| … masked | 3.3 + 8.4 | 11.0 to 11.8 | 2.3 | 1.9 |
| Split PGEN | 2.7 + 0.24 | 2.7 to 3.2 | 0.018 | 2.3 |
| `view -Ou`; the client into a pipe | 81 + 74; 52 | 128 to 165 | 4.0 | 1.4 |
| `view -Ob` | 94 + 68; 60 | 134 to 167 | 4.0 | 1.6 |
| `view -Oz` | 436 + 77; 441 | 455 to 546 | 4.0 | 1.8 |
| Python `scan` | 114 + 75 | 167 to 271 | 4.0 | 2.0 |
| A genome | 383 + 69; 341 | 443 to 465 | 23 | 1.5 |
| … after another genome | 356 + 53 | 400 to 437 | 12 | 1.8 |
| … `--non-reference` | 85 + 142 | 221 to 235 | 23 | 3.0 |

A fortieth of the gene was too little: fixed costs inflate the `view` and Python rows, which read twice the cells' bytes. Measure them
again with the default share. A run of that on the idle machine exceeded its 270 s, and gave no figures.

On one batch, Fidelis' speed per core is 1.4 times bcftools' for BCF, 5.9 times for `calls`, and 1.6 times for a genome in its own file.
`count` has 0.24 of the speed of `plink2 --freq`.

## Not measured

- Any p99 of 300 queries in an open loop, and any latency at half of the true capacity.
- `pause` and `lag` on SSDs or with the full mix; `fairness` on HDDs.
- `rebuild` and `transposition`, which ran only at a tiny size.
- 1,000 nodes, and an existing cluster of more than 10.
- The peers for GT arrays, which `decode_speed --realistic` runs.

## Further cases at 40 nodes

Commit d759d2e6 against 94cd9eca on an idle machine, one run each, with `--trace-seed 11`. The performance page has `pause`, `lag` and `disk-share`. With `--slowdown 2`, the capacity on
SSDs was 12.3 queries/s against 11.9 for the dense mix, and 26.0 against 7.28 for the full mix. An ingest reached 92, 98 and 90 M cells/s at a64983b9, against 99, 100 and 108, not alternated,
and 79, 87 and 85 on another machine at d759d2e6.

The page had been generated from JSON files, most of them of 0.2.0's earlier workload. Its present figures come from many drivers and commits, so it is now plain text, and the generator is deleted.

## Long runs at 40 nodes

Commit acf94e2c ("new") and 94cd9eca ("old"), `--trace-seed 12`, one run each; the second lines are p50/p95/p99. The latency cases ran for 400 s, the new commit's four at once and the old
one's two at once. Capacity, transposition and rebuild had `--slowdown 3`, and fairness `--slowdown 2 --rate 1.83`.

    old hdd/full/rack q/s=3.71 genes:p99=39.4(327) genomes:p95=5.19(83) lookups:p99=25.3(326) sparse:p99=36.2(744) disk=76% max=89% link=2% cpu=63% cores=9.7 n=1523
      genes=0.337/13.6/39.4 genes/gt=0.22/5.73/13.6 genomes=0.484/5.19/17.8 lookups=0.201/7.84/25.3 lookups/all=0.602/21/26.8 lookups/gt=0.119/2.62/4.25 sparse=2.95/23/36.2
    old hdd/full/kill q/s=3.71 genes:p99=32.6(327) genomes:p95=5.66(83) lookups:p99=16.5(326) sparse:p99=25.3(744) disk=76% max=87% link=2% cpu=63% cores=9.2 n=1523
      genes=0.322/9.01/32.6 genes/gt=0.2/4.34/7.86 genomes=0.507/5.66/18.7 lookups=0.189/5.99/16.5 lookups/all=0.456/13.6/17.8 lookups/gt=0.104/1.58/3.68 sparse=2.47/16.8/25.3
    new hdd/full/healthy q/s=3.71 disk=13% max=14% link=1% cpu=60% cores=4.2 n=1523
      genes=0.175/3.89/6.87 genes/gt=0.105/0.576/0.849 genomes=0.262/0.974/1.45 lookups=0.0628/0.558/0.763 lookups/all=0.135/0.643/0.783 lookups/gt=0.0299/0.214/0.597 sparse=0.286/1.48/2.43
    new hdd/full/kill q/s=3.71 disk=13% max=16% link=1% cpu=60% cores=4.1 n=1523
      genes=0.193/3.93/6.53 genes/gt=0.108/0.485/1.42 genomes=0.265/1.02/2.16 lookups=0.0666/0.682/0.911 lookups/all=0.132/0.818/1.2 lookups/gt=0.0307/0.23/0.366 sparse=0.325/1.5/2.57
    new hdd/full/rack q/s=3.71 disk=17% max=25% link=1% cpu=60% cores=4.8 n=1523
      genes=0.211/4.19/7.17 genes/gt=0.118/0.527/1.34 genomes=0.305/0.97/2.83 lookups=0.106/0.934/1.17 lookups/all=0.213/1.09/1.29 lookups/gt=0.0458/0.28/0.44 sparse=0.372/1.75/2.65
    new hdd/full/slow-disk q/s=3.71 disk=16% max=45% link=1% cpu=60% cores=4.3 n=1523
      genes=0.207/3.85/6.15 genes/gt=0.102/0.519/1.23 genomes=0.283/0.878/1.58 lookups=0.0632/0.69/0.993 lookups/all=0.147/0.88/1.42 lookups/gt=0.0314/0.155/0.449 sparse=0.323/1.53/2.45
    new hdd/dense/capacity q/s=20.8 genes:p95=17.9(275) genomes:p95=9.46(85) lookups:p95=19.4(272) disk=97% max=97% link=40% cpu=77% cores=23.7 n=1602
    new hdd/full/capacity q/s=31.6 genes:p95=19.7(208) genomes:p95=11.6(57) lookups:p95=16.6(210) sparse:p99=5.48(470) disk=97% max=97% link=31% cpu=93% cores=29.4 CPU-BOUND n=2511
    old hdd/dense/capacity q/s=5.58 genes:p95=67.8(67) genomes:p95=21.3(13) lookups:p95=61.4(70) disk=99% max=100% link=10% cpu=84% cores=10.8 CPU-BOUND n=498
    old hdd/full/capacity q/s=3.34 genes:p95=53.4(17) genomes:p95=22(5) lookups:p95=50.4(19) sparse:p95=59.9(35) disk=99% max=100% link=11% cpu=84% cores=11.9 CPU-BOUND n=345
    new ssd/full/disk-share/region/all q/s=2.39 share=0.924 genes:p95=15.5(30) disk=100% max=100% link=64% cpu=32% cores=9.6 n=65
    new ssd/full/disk-share/genome/all q/s=17.1 share=0.656 genomes:p95=3.93(257) disk=69% max=100% link=51% cpu=39% cores=12.0 n=429
    new hdd/full/disk-share/region/all q/s=3.39 share=0.409 genes:p95=11.5(52) disk=99% max=100% link=12% cpu=44% cores=13.3 n=95
    new hdd/full/disk-share/genome/all: interrupted by the 130 s timeout of the four measurements
    new hdd/full/fairness/alone q/s=1.86 genes:p95=2.33(9) genomes:p95=0.272(3) lookups:p95=1.23(13) sparse:p95=0.431(31) disk=14% max=14% link=6% cpu=7% cores=2.2 n=82
    new hdd/full/fairness/jobs q/s=206 genes:p95=3.55(9) genomes:p95=0.732(3) lookups:p95=1.21(13) sparse:p95=1.15(31) jobs:max=21.7(6303) disk=99% max=100% link=50% cpu=98% cores=31.1 CPU-BOUND n=10537
    new hdd/full/fairness/hot-gene q/s=9.88 genes:p95=2.44(9) genomes:p95=0.397(3) lookups:p95=1.04(13) sparse:p95=0.681(31) disk=11% max=12% link=59% cpu=88% cores=27.5 CPU-BOUND n=471
    new hdd/dense/transposition q/s=19.3 share=0.00677 built=2.36e+06 kept=0.957 genes:p95=18.1(250) genomes:p95=9.78(76) lookups:p95=18.7(254) disk=97% max=98% link=32% cpu=72% cores=21.9 n=1416
    new hdd/dense/rebuild q/s=19.7 share=0.00881 built=2.13e+06 kept=0.94 genes:p95=19.8(252) genomes:p95=10.1(77) lookups:p95=19.8(267) disk=94% max=98% link=34% cpu=80% cores=24.7 CPU-BOUND n=1514

A healthy gene's p95 of 3.9 s there raised the suspicion of a regression, since d759d2e6 alone had taken 1.21 s. Commit 4bd9f1bb alone, with that earlier trace and on another machine, gave
1.35 s for genes, 0.18 for genomes, 0.63 for lookups and 0.39 for sparse forms, against 1.21, 0.21, 0.69 and 0.46. So the shared machine or the longer trace explains it, not the code.
