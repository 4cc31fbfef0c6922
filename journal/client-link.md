# The client's link: an adaptive limit

## Problem

On 400 servers, one client had most of the slowest queries, with up to 48 hedged reads each. A process
kept up to 128 MiB in flight, which is 0.7 s of queue at 180 MB/s, in front of each round trip of each
lookup. A fixed smaller limit starves slow disks (scale-runs.md).

## Design

Latency alone cannot tell a slow disk, which needs more in flight, from a full link, which needs less.
Each response therefore has the node's own time, and the rest, less its minimum, is the link's queue
delay. A response over 80 ms lowers the limit by half of its size, and any other raises it as much. The
limit so follows the median byte, and three slow machines do not move it.

## Measurements

12 nodes and one client process in a network namespace, with the client's input behind a 400 Mbit/s
first-in, first-out `tbf` queue. The store and the mix are those of tile-tasks.md, and both variants had
the Cells operator. Three alternating runs of 20 s each, with 300 to 420 queries, answers unchecked.
The programs were built with `-O1` and the machine's load was 150 to 250, so only the comparison
counts: the link was the bottleneck. A class's p99 is about its slowest query.

| Seconds | Limit | Lookup p50 | Lookup p99 | Gene p50 | Gene p99 | Hedges |
|---|---|---|---|---|---|---|
| Open loop, 13 queries/s | Fixed | 0.68, 0.87, 1.03 | 2.1, 2.5, 2.4 | 1.3, 1.4, 1.5 | 4.2, 4.3, 5.1 | 11, 5, 17 |
| | Adaptive, weighted | 0.33, 0.21, 0.18 | 2.4, 1.6, 1.4 | 2.0, 1.9, 1.7 | 5.2, 4.4, 4.2 | 13, 0, 0 |
| Closed loop, 12 scans | Fixed | 0.51, 0.55, 0.55 | 1.4, 1.4, 1.5 | 1.3, 1.2, 1.2 | 2.0, 2.4, 2.7 | 2, 3, 4 |
| | Adaptive, weighted | 0.19, 0.23, 0.34 | 0.9, 0.7, 1.1 | 2.8, 2.7, 2.2 | 4.5, 4.3, 3.6 | 0, 0, 0 |
| | Adaptive, strict (93ab5b8) | 0.24, 0.18, 0.18 | 1.1, 0.8, 1.2 | 2.9, 3.0, 3.0 | 3.7, 4.2, 4.2 | 0, 2, 0 |

The fixed variant is the limit of 38b6734. The weighted runs also had the Sites operator and the lower
Cells threshold, and so received 3% fewer bytes.

- It is a trade-off. Lookups get 1.6 to 5.7 times faster at the median, and genes slower: by up to a half in
  the open loop, with about the same p99, and twofold in the closed loop, where faster lookups leave more
  genes running at once. The link stays full, so throughput is unchanged.
- The limit does not halve the p99 of a full link. Only fewer bytes can (tile-tasks.md).
- Wrong guess: that genes suffered from the strict priority of scans under 16 MiB, since a gene of 17 MB
  lost it just before its end. A weight of 4 instead changed little. It stays, because it cannot starve a scan.

## Speculative reads

- The first version refused every hedge at a queue delay over 40 ms. A full link sits at 80 ms, so it
  would never have bypassed a stuck disk. A hedge now waits for 12 queue delays.
- Reads that race a silent node had no budget, and each false alarm added load that caused more. Refusing
  them would make a paused node cost the 4 s timeout, so they are charged, and the debt lengthens the
  next wait. Neither rule was measured by itself; `FailoverSimulation` and `HedgePolicy` tests pin them.
