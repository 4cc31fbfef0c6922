# Decoding parity on a node

## Problem

A lookup in a tile without both layouts sent the pages of 18 chunks to its client: 15 MB for 3 kB. No node
reported that demand, so the tile waited 10 s or more for its rebuild (`release-comparison.md`).

## Design

A read or a task names the lost primary and a mode, and the receiver treats it as a chunk of its own whose pages
come from `ReconstructionService`. So operators, page reads and the index cache needed no second path, and the
node reuses the client's `ParityRead`.

| Question | Chosen | Rejected, by argument |
|---|---|---|
| What the node offers | Pages, under both tasks and page reads | Only tasks: site chunks and dense reads would still need the whole stripe in the client, which grants forbid |
| Where the record comes from | A coordinator, reused for 1 s | The client's copy: a reader could then choose the addresses that a server calls, and poison the shared cache |
| Which node | The stripe's primaries, ordered by a hash of the slot and the node | Any node of the cluster saves the client's `GetStripes`, but that call also finds a rebuilt chunk |
| Unit of sharing | A page | A request: lookups of different fields overlap only partly. The whole chunk: hundreds of MB at full size |
| Overload | Requests wait, short ones first | Declining: the client's own decode costs the disks the same, and is often not granted |
| Reads over 8 MiB of a tile | The client, if its grants allow | The node: they outlast its cache, and 18 times their bytes would cross one server's link. The threshold was not tuned |

## The rebuild

The decoder reports the chunk as a degraded read of the secondary, which the leader already answers by building the
primary; degraded reads of that then demand the secondary. It sends that heartbeat at once. The leader checks both of
the slot's nodes with an inactivity timeout of 1 s. Other demands keep 4 s, because hedges against a merely
saturated node cause them too.

## Figures

`bench/lost_tile.py`, 4,096 samples: 24 machines on one, RAM disk, `-O1`, a load average of 60 to 140
from other work. Each figure is one run, and every answer was checked.

| Version | Healthy lookup, kB | From parity, kB | Fault to rebuilt, killed | Paused |
|---|---|---|---|---|
| 8c8f859 | 2,314 | 29,561 | Not within 20 s | Not within 30 s, on a smaller store |
| The short timeout only for a new poll | 25 | 25 | 0.5, 0.5 s | 5.2, 5.9, 5.0, 4.9 s |
| Also for a pending one (`--sites 10000`) | 25 | 25 | | 2.1, 2.1, 2.2 s |

The first version failed because one of the two nodes usually had a poll pending already, with the long timeout. Of the
2.1 s, the first lookup takes about 0.8 to find both nodes silent. The decode's bytes and the rebuild were not
measured against the version just before this change.

The disks read the same 18 ranges for a first lookup. The gain in tail latency was not isolated on real machines.
