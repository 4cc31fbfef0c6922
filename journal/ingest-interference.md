# Short queries beside an ingest

## Problem

On 100 one-core servers, four short query classes had 1.65 to 2.0 times their p99 during an ingest from 8 or 16 hosts
([ingest-parts.md](ingest-parts.md#on-real-hosts)). The limit is 1.5. `background_share` divided the disk, and transposition ran at nice 10.

## Which stage

That run's queries, in intervals of 4 s, beside each host's sent bytes. An ingest sends nothing for its first 20 s, and
pauses between site groups while the transposition continues, so the stages separate without another run.

| Interval of the 8-host run | Median of four short classes, ms | Median of their slowest node's request, ms |
|---|---|---|
| Encoding only, with warm caches | 27 to 33 | 10 |
| Transposition only | 49 to 64 | 21 to 31 |
| Writes at 2.2 to 2.6 GB/s, and transposition | 75 to 110 | 44 to 73 |

Planning stayed at 8 to 14 ms, so the coordinators and etcd are not the cause. A lookup reads tiles of all 19 batches, and waits for its slowest node.

## Which resource

10 one-core servers, 7 of them voters, with uncapped disks. One host looked up 30 variants a second in 2 batches. On another,
a temporary program kept one upload of 11 MB, or one transposition of a tile, running on every server. Each row is 4 s and
about 120 lookups; a list is repeated rows.

| Background work | Parts in flight | Its thread | p50, ms | p90, ms | MB/s per server |
|---|---|---|---|---|---|
| None | | | 15, 12, 14 | 21, 16, 18 | |
| Writes | 2 × 2 MiB, as parts had | Normal | 54 | 94 | 69 |
| | 1 × 2 MiB, as a plain ingest had | Normal | 29 | 58 | 67 |
| | 2 × 256 KiB | Normal | 23 | 39 | 55 |
| | **1 × 512 KiB** | Normal | 19 | 29 | 51 |
| | 1 × 256 KiB | Normal | 17 | 25 | 36 |
| | 1 × 64 KiB | Normal | 17 | 24 | 15 |
| | 2 × 2 MiB | `SCHED_IDLE` | 24 | 42 | 62 |
| | 1 × 512 KiB | `SCHED_IDLE` | 17 | 25 | 47 |
| Transposition | 4 × 2 MiB, as before | Nice 10 | 29 | 69 | 17 |
| | **1 × 256 KiB** | Nice 10 | 20, 23 | 38, 39 | 14 |
| | 1 × 256 KiB | `SCHED_IDLE` | 21 | 41 | 15 |
| | 1 × 256 KiB | Nice 10, `SCHED_BATCH`, slice of 100 ms | 24 | 45 | 14 |
| Both | As before | | 86 | 125 | 56 and 8 |
| | 1 × 256 KiB | | 30 | 56 | 28 and 9 |

The delay follows the bytes in flight: whatever has been sent passes the tunnel, TCP, TLS and the checksums on the server's one core, in
competition with a lookup's steps. **Wrong guess:** that the transposition's computation was the cause. Over half of its effect was the
read of its source. The rest, about 8 ms, did not change with the scheduling policy or with the kernel's autogroups turned off, and is not isolated.

Nodes pinned to single cores of the development machine showed the same order, 10 ms against 7 with small parts and 7 without
writes, but a load of 150 then moved the idle figure itself from 7 to 21 ms.

## Decision

`PartWindow` keeps one part in flight: 512 KiB for an ingest and 256 KiB for maintenance. Write responses now carry the node's load, as reads did, and
a transfer returns to parts of 2 MiB when the node has served no scan for about 2 s. A transposition follows its source's load, not its own node's.

| Option | Why not |
|---|---|
| Always small parts | An idle rotating disk would seek four times as often |
| `SCHED_IDLE` for the writing threads | It gains less than small parts, and a saturated core would starve the ingest |
| Pausing each upload for a share of the time | One round trip per part already leaves the core idle, without a setting |

## With real ingests

The first version (18f42d9) used 256 KiB for ingests too. 40 one-core servers, 8 four-core ingest hosts with `--write-window 2`, and 20
queries/s of the mix; [ingest-parts.md](ingest-parts.md#why-8-hosts-are-less-than-8-times-one) has the run. The same 436 queries of the four short classes, one run each:

| Beside | p50 ÷ idle | p99 ÷ idle | Median while writes arrive ÷ idle |
|---|---|---|---|
| 1 host | 1.14 | 0.60 | |
| 8 hosts | 1.68 | 0.77 | 2.0: about 55 ms against 27 |
| 8 hosts on 100 servers, before the change | | 1.65 to 2.0 by class | 3.3: about 100 ms against 30 |

No class's p99 rose by more than 1.27 times beside 8 hosts. That is weak evidence: the idle p99 was high, 0.20 s for a variant against 0.11 s on the
larger cluster, probably because the query hosts had two cores. Beside one host, two classes with 45 and 116 queries had 2.2 and 1.6 times their p99.
The medians are the reliable figure, and they are still above 1.5.

**The price was higher than predicted.** A slot of the write window carried 16 MB/s per machine, not the 28 of the table. Concurrent stripes share
servers, and a stripe waits for its slowest chunk. The default 80 machines would then carry about 510 M cells/s, below the target of 560. So ingests
now use 512 KiB, which was 41% faster in the table for 2 to 4 ms of latency. That gives about 700 M cells/s by arithmetic; no ingest on real
machines was run with it.

**Not fixed.** With the disks capped at 4 MiB/s, writes raised the p90 from 18 ms to 101 with parts of 2 MiB, and to 87 with small ones.
The cap allows bursts. Background work uses all idle time and so takes that allowance, after which a read seems to wait up to 100 ms for the next.
A node cannot measure such a disk's limit without reaching it.
