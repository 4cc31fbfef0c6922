# Tail latency with failed machines (T1)

## Problem

T1 was 14 to 18 on 400 emulated disks and 2.5 on 100 real machines ([scale-runs.md](scale-runs.md)).
Every read of a lost position-major tile goes to the one disk of its sample-major counterpart.

## Roofline

A disk delivers 3 MiB/s, and a tile has 64 samples. The bytes are those of traced requests.

| Query, one tile | Position-major | Sample-major | Least time on an idle disk |
|---|---|---|---|
| One variant, all fields | 70 kB | 1.25 MB in 128 ranges | 0.40 s |
| One variant, GT | 17 kB | 0.5 MB | 0.16 s |
| A gene, all fields | 0.53 MB | 1.25 to 1.8 MB | 0.40 to 0.57 s |

The stored format sets these bytes: each sample has a unit of 4,096 sites and a GT record, both rounded
to pages. Parity does not divide them, since each of its 18 sources reads the same ranges. A failure is
sudden, so no cache holds them at first. About 20 tiles are lost and 45% of the queries touch one, so a
class's p99 cannot be lower than its last column. A ratio of 1.5 for lookups therefore needs a healthy
p99 of 0.27 s or more, and no wait at all on a disk that is half busy.

## The benchmark was below the minimum size

The 14 to 18 came from 200,000 sites, where the target asks for 2 million. With 3 site groups, each
counterpart served over a quarter of all queries: about 16 MB/s by arithmetic, from a disk of 3 MiB/s
with a cache of a third of the tile. Reading the tile once takes 2.5 s, so no scheduling or repair could
have brought that store under 3.3. Small batches now get shorter tiles ([tile-geometry.md](tile-geometry.md)).

Two other faults of the benchmark favored the result. A third of the window preceded the failure, and
only position-major chunks were rebuilt until the ingest had ended. The window now begins with the
failure, and all lost chunks are rebuilt 10 s after it is detected.

## Experiments

A quarter of the minimum store on a quarter of the machines has the same tiles per disk and loses as many:
100 machines, 5 batches of 256 samples, 2.2 M sites, caches of 10%, seed 31. Saturation was 52 queries/s,
and the trace ran at 27 for 20 s, with 3 machines killed 0.5 s in, during an ingest, with the default
grace periods. Answers were not checked in these runs. The machine had a load average of 200 to 600 from
other work, so the cluster and the driver ran with `chrt -r 1`. Each column is one run of 511 queries, so a
class's p99 is its maximum. Differences under 25% are noise.

p90 and p99 in ms. "Without" columns have every change but that one.

| Class | Before: healthy | Before: killed | Healthy | Killed | Without 1 | Without 2 | Without 3 | Without 4 |
|---|---|---|---|---|---|---|---|---|
| One variant, all | 149, 204 | 561, 1,956 | 157, 211 | 254, 420 | 440, 666 | 291, 526 | 272, 609 | 302, 472 |
| One variant, GT | 69, 232 | 174, 329 | 57, 167 | 90, 176 | 190, 411 | 97, 203 | 64, 147 | 75, 160 |
| Exons, all | 316, 453 | 1,159, 2,145 | 275, 600 | 655, 975 | 802, 1,082 | 977, 1,687 | 745, 1,263 | 670, 999 |
| Gene, all | 357, 652 | 911, 1,354 | 406, 694 | 767, 1,195 | 855, 1,243 | 754, 1,275 | 901, 1,235 | 852, 1,245 |
| One genome, all | 356, 356 | 644, 715 | 240, 240 | 350, 402 | 577, 588 | 326, 371 | 350, 379 | 330, 351 |
| 10 genomes, all | 637, 700 | 1,441, 3,392 | 711, 836 | 1,398, 1,633 | 1,560, 1,658 | 1,310, 1,395 | 1,469, 1,639 | 1,402, 1,637 |
| All classes | 252, 511 | 690, 1,428 | 240, 623 | 448, 1,090 | 615, 1,243 | 478, 1,275 | 478, 1,235 | 472, 1,215 |

1. **The device's queue is bounded in time.** Two requests of 1 MiB are 1 ms of an SSD and 0.67 s of this
   disk, and the scheduler cannot reorder them. The node now measures the disk's rate, and admits a request
   only while less than 50 ms of work is at the device. Background requests take 20 ms. The queue of a disk
   of 42 MB/s or more is as before. The healthy p99 over all classes rose, from 511 to 623 ms, which
   is within the noise but helps the ratio.
2. **A degraded read is charged as the read that it replaces.** Among users who were idle, fair queueing
   serves the least attained service first. So a degraded lookup of 128 ranges finished after everything
   that arrived meanwhile. By itself this change took a lookup's p99 from 1,956 to 1,023 ms and an exon
   list's from 2,145 to 1,662, and raised that of 10 GT genomes from 1,176 to 1,754.
3. **Its pages are protected at once.** The next lookup among the same 4,096 sites needs the same pages,
   and every lookup in the tile needs the GT records. Before, healthy traffic evicted them within seconds.
4. **Chunks that scans are missing are rebuilt first, without a grace period.** That gains little at p99,
   which the first seconds decide. But after 20 s, 265 MB had been rebuilt instead of 59, and 94 MB were
   missing instead of 300. At full size a repair takes hours, and its order matters more.

An ingest without a failure gave 261 and 657 ms. Paused machines gave 578 and 1,298: each user waits for
250 ms of silence once, until the coordinators report the nodes as down.

## Rejected

| Option | Why |
|---|---|
| Preferring parity to a position-major chunk of up to 4 times fewer bytes | One trace had shown a queue of 2.2 s behind such a read. Built and measured: 448 and 1,090 ms with it, 440 and 1,077 without. The "Healthy", "Killed" and "Without" columns above include it |
| Rebuilding at scan priority, through the cache | By arithmetic. A lookup that joins the rebuild's pending requests waits for the whole tile, 2.5 s |
| Splitting a degraded read between the counterpart and parity | By arithmetic. It halves one disk's bytes and adds as many to each of 18 others |
| A silence limit under 250 ms | One lost packet then counts as a failure ([hedging.md](hedging.md)) |

Wrong guess: that the grace period and the 5% share of the rebuild were the main causes. At the minimum
size the counterpart's disk is not saturated, and the tail is the order in which it serves.

## 400 machines at the minimum size

`tail_latency --machines 400 --disk-rate 3 --seconds 40 --warmup-seconds 15 --seed 47`: 5 batches of 1,024
samples and 2.2 M sites, 45 GB on a RAM disk, on an otherwise idle 32-core machine. The seed is new, and
every answer was checked. Saturation was 67.8 queries/s, so each trace has 1,286 queries at 33.9 a second.

The first series, one run per row, in this order:

| Code | Fault | Healthy p50, p99 (ms) | With the fault | Ratio | Repair ended within |
|---|---|---|---|---|---|
| After | Kill | 62, 512 | 87, 1,123 | 2.19 | 40 s |
| Before | Kill | 66, 568 | 144, 987 | 1.74 | 54 s |
| After | Pause | 62, 517 | 82, 987 | 1.91 | 59 s |
| After | Partition | 69, 593 | 87, 1,019 | 1.72 | 71 s |

So the store's size alone takes T1 from 14 to under 2, and this series shows no gain at p99 from the four
changes. It had two faults. Every row failed the same 3 machines, and after the first row the emptiest disk
held only 70 to 79% of the mean. And in the first row, the slowest query of 7 classes arrived in the last 2.4 s
and had no degraded read. The likely cause is CPU: the 400 nodes and the drivers share the cores, and a driver that
had finished began to check its answers on all of them. Each fault now takes the fullest voters, and the
drivers wait 3 s before they check.

The second series has those corrections, another new seed (53) and a Zen 3 processor. Saturation was 72.5
queries/s, and each trace has about 1,412 queries at 36.3 a second. "Before" is the servers of e6553cb with the same
drivers, on a copy of the same store. No query failed. Each ingest ended 61 to 74 s after the fault, and no chunk
was missing at the first check, after 43 s. p99 in ms, and its ratio to the same code's healthy run:

| Class | Queries | Healthy | Killed | Paused | Partitioned | Before: healthy | Before: killed |
|---|---|---|---|---|---|---|---|
| Gene, all | 190 | 499 | 1,379; 2.8 | 1,579; 3.2 | 2,153; 4.3 | 485 | 1,093; 2.3 |
| Gene, GT | 200 | 133 | 244; 1.8 | 502; 3.8 | 571; 4.3 | 193 | 269; 1.4 |
| One genome, all | 59 | 328 | 816; 2.5 | 850; 2.6 | 1,217; 3.7 | 334 | 690; 2.1 |
| One genome, GT | 51 | 222 | 610; 2.8 | 985; 4.4 | 1,080; 4.9 | 379 | 616; 1.6 |
| One variant, all | 207 | 255 | 512; 2.0 | 793; 3.1 | 728; 2.9 | 243 | 811; 3.3 |
| One variant, GT | 208 | 133 | 188; 1.4 | 336; 2.5 | 357; 2.7 | 169 | 316; 1.9 |
| Exons, all | 120 | 412 | 1,215; 3.0 | 1,142; 2.8 | 1,451; 3.5 | 434 | 1,572; 3.6 |
| Exons, GT | 126 | 263 | 336; 1.3 | 572; 2.2 | 673; 2.6 | 263 | 485; 1.8 |
| Gene of 100 samples, all | 100 | 314 | 347; 1.1 | 514; 1.6 | 501; 1.6 | 293 | 521; 1.8 |
| Gene of 100 samples, GT | 113 | 194 | 282; 1.5 | 356; 1.8 | 344; 1.8 | 294 | 485; 1.7 |
| 10 genomes, all | 20 | 727 | 1,563; 2.2 | 2,809; 3.9 | 3,418; 4.7 | 735 | 2,201; 3.0 |
| 10 genomes, GT | 18 | 610 | 1,683; 2.8 | 2,631; 4.3 | 2,593; 4.3 | 643 | 1,644; 2.6 |
| All classes | 1,412 | 482 | 1,120; **2.32** | 1,295; **2.68** | 1,926; **3.99** | 485 | 1,261; **2.60** |
| All classes, p50 | | 63 | 94 | 114 | 126 | 66 | 166 |

The target of 1.5 is missed. With killed machines, the four changes lower the median by 43%, and the p99 of
lookups, exon lists and genes of 100 samples by 23 to 42%. Over all classes the p99 gains 11%, which is less than the
difference between the two seeds.

What is left:

- **The bytes of the roofline.** The slowest lookups and exon lists waited for one machine to send 1.2 or 2 MB.
- **Genes with all fields got slower**, by 26% at p99. The slowest one waited for a healthy read of 0.54 MB,
  probably behind degraded lookups, which change 2 now serves first. A lower limit than 32 was not tried.
- **Probably CPU.** The slowest genomes took 0.6 to 3.4 s, although no machine's requests averaged over 0.2 s.
  The servers, the ingest and all 120 users share 32 cores, and the runs averaged about 20 busy cores. The
  partition also sends every packet through a filter. Separate machines would tell these apart.
- **Detection.** A pause or partition costs each user 250 ms once, which is twice the healthy p99 of a GT query.

Both series precede 6f84718. Until then, a chunk that scans were missing lost its priority after one failed job,
for example when the failed machine had led etcd. The effect of that bug on these figures was not measured.

## The final code

The same command with seed 59 at 2b237ad, on an idle 32-core Zen 5; one run per fault. The code, the seed and
the processor all differ from the second series, so the gain cannot be assigned to one of them. Saturation was
92.2 queries/s, and each trace has 1,810 queries at 46.1. No query failed.

| | Healthy | Killed | Paused | Partitioned |
|---|---|---|---|---|
| p50, ms | 50 | 83 | 88 | 89 |
| p99, ms; ratio | 469 | 746; 1.59 | 822; 1.75 | 843; 1.80 |

With killed machines, the two main scans are within 1.5: a gene with all fields at 1.33 and a genome at 0.82.
Lookups, exon lists and sets of 10 genomes are not. A first attempt ran out of memory, because it loaded all five
batches at once onto the RAM disk; large batches are now loaded in turn.
