# Other users beside a hot region

## Problem

On 48 one-core servers, 80 scans or 80 `calls` of one gene raised the other users' p99 by 2.4 to 2.8 times or more
([cost-model.md](cost-model.md)). The limit is 1.5.

## Cause

48 one-core servers with disks of 32 MiB/s and 9 four-core clients. The other users have a client of their own, and send 8 variants
and GT genes a second for 12 s, so a p99 is the slowest of about 95 queries. Temporary traces recorded each request's time and its node's part of it.

| Suspect | Measurement beside the hot load | Verdict |
|---|---|---|
| The disk | The slowest requests took 0.3 to 0.9 s, of which the node counted under 0.06 | No |
| The network and its tunnels | A TCP connection to any node took a median of 4 ms, and at most 58 | No |
| The other users' client | 1.0 to 1.2 of its 4 cores, as without the load | No |
| The node's I/O thread | On the slowest nodes it ran 0.13 to 0.16 of the time, and waited for the core 0.53 to 0.61 beside `calls`; 0.11 and 0.48 beside scans | Yes |
| Planning | Up to 0.3 to 0.5 s, against 0.07 to 0.13 | Also |

The slowest nodes were voters and slow processors. An idle voter already uses a quarter of its core: 0.06 for the coordinator, 0.06
for etcd, and 0.13 for their packets in the tunnel, which runs at nice -10.

## Each change

One run per entry, on two clusters.

| Others' p50; p99, s | Alone | Beside `calls` | Beside scans |
|---|---|---|---|
| Before, first cluster | 0.10 to 0.13; 0.24 to 0.47 | 0.68; 1.47, and 0.72; 2.25 | 0.19; 0.76, and 0.16; 0.87 |
| About half of the compute threads set to nice 10 from outside | 0.11; 0.59 | 0.26; 0.70 | |
| Second cluster: all compute threads at nice 5, and the write queue | 0.10; 0.20 and 0.72 | 0.29; 0.75 | 0.18; 0.74 |

- **The priority** takes the p99 beside `calls` to between a half and a third. The `calls` kept their rate: 7.1 and 8.8 a second, against 7.0 and 7.6.
- **The write queue** lets a small response wait for one write of 512 KiB instead of one to every hot scan. It shows no gain beyond the noise. The
  slowest requests in that run's worst queries took 0.17 s instead of 0.2 to 0.38, and planning took 0.3 s of those queries.
- **Wrong guess:** that all queued tasks could yield. With 3 machines killed, degraded lookups then waited up to 3 s on a saturated voter,
  against 1.2 s on the first cluster. Cells and Sites tasks therefore have a queue of their own at the normal priority. That final form was not run beside a hot load on 48 servers.

The limit is still missed beside scans, at 3.7 times: a saturated voter delays both the plan and its own node's reads. The p99 alone varies
from 0.2 to 0.7 s between runs, which is too much for a ratio beside `calls`; the median's is 2.9.

## The burst's disk bytes

80 simultaneous scans read 1.44 to 1.49 times the gene's bytes, against a limit of 1.1. Whole pages and indexes account for 1.07. The likely cause of
the rest is the 2 hedged reads per scan: each takes a tile of a saturated node from its sample-major chunk, for 3 times the bytes. That was not isolated.
