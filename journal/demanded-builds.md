# Rebuilding what scans lack

## Problem

The main benchmark on emulated HDDs (`--genes 8 --genome-sites 4000000 --slowdown 2 --rate 1.83 --seconds 30`), with temporary traces of every
disk read and every transfer, on 8 shared cores. With 3 of 40 machines killed:

| Finding | Figures |
|---|---|
| A degraded lookup on a rotating disk reads its whole tile, since the gaps cost less than seeks | So a rebuild costs the disks as much as two lookups |
| Yet the 60 lost position-major tiles were rebuilt late | A quarter by 4.7 s, half by 11.5 s, and the last at 16.9 s. A node reported 4 chunks, once, and most waited for the grace period |
| Scans never demand a sparse chunk | Their rebuilds ran from 12.6 to 21.8 s |
| A job publishes its chunks together | One position-major chunk waited 17 s for two decodes from parity |
| A decoder gave its 7 delegates blocks of 32 pages | One exon list took about 14 disk-seconds for a tile that had lost both layouts, in requests of 127 kB, where a seek costs 400 kB |

## Decisions

| Rule | Reason | Rejected |
|---|---|---|
| A node sums the disk cost that each chunk's degraded reads waste, with gaps and seeks, and repeats its report for 3 s | A report was lost whenever the stripe had a job | State in the leader, which an election would lose |
| From half of the chunk's size on, its build is demanded: all those builds are one user of each disk, use its cache, and run at normal CPU priority | The ski-rental rule. At full size it takes one lookup on an HDD, and 27 on an SSD; an export never reaches it | A larger share for all maintenance: `background_share` 0.8 raised the median gene from 5.6 to 19 s ([slow-disks.md](slow-disks.md)) |
| The primary of a tile without either layout is always demanded | Each read of it costs 18 | |
| One demand shortens the grace period of all derived chunks of that node to 1 s | It covers sparse chunks, and an idle cluster keeps 10 s | A shorter default |
| Blocks of 256 pages on rotating disks | A block costs each disk of the stripe a seek | No delegates, which leaves 18 times the tile to one node's cores |

With these rules, half of the 60 tiles were back after 4.5 s and all after 8.7 s, and half of the sparse copies after 4.1 s instead of 14.8.
**The cost:** the rebuild's CPU time and disk time fall into the first seconds. On the shared cores, the slowest `calls` then took 4.6 s instead of 3.4,
and the slowest genome 2.4 s instead of 1.6, while the slowest exon list fell from 2.5 to 1.6 s. One run each.

## The designs for degraded lookups

A lookup with all fields in a tile without its position-major chunk reads 47 times the bytes, from one disk. The figures of the first four rows are
from a queueing model of the full size without repair, for a variant's p99 on HDDs with 3 machines down: 0.62 s when healthy, and 24 s in 0.2.0.

| Design | Storage, in layouts | That p99 | Cost | Status |
|---|---|---|---|---|
| A second parity set, 79+4, over the position-major chunks | 2.17 for 2.12 | 0.75 s | Overloaded without a rack or with a lagging batch. Stale parity restores withdrawn cells, and a group spans 5 stripe records | Coded in one process, and rejected |
| The only parity on the position-major chunks | 2.11 | 0.88 s | A degraded genome reads whole tiles: 0.10 to 2.5 s, measured | Rejected |
| 16 site ranges within a sample-major chunk | Equal | 1.6 s; one lookup measured at 0.17 s for 1.49 | A new primary format, and a healthy genome makes 64 requests per tile instead of 4 | Not built |
| A third copy of GT | 0.04 more | 0.79 s for GT; 16 s for all fields | | Built, as the sparse chunks |
| Demanded builds | Equal | Not modeled | Popular tiles only: the first lookup of each lost tile is as slow as before | Built |
