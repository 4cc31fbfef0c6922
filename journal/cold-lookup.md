# A cold lookup's fan-out

## Problem

One variant of 25 batches is in 400 tiles, on up to 400 nodes. A new process made a TLS handshake with each,
which took most of the 0.43 s of 0.1.0. Operators on the nodes had removed the bytes, not the handshakes.

## Options

| Option | How it works | Commit |
|---|---|---|
| Relays | The first live node of each 64 forwards small calls over its open connections, with the user's identity | 4f41015 |
| Resumption | Both sides export a pre-shared key from a full handshake and keep the peer's identity with it. The client has a file per server. Unlike a ticket, it holds no certificate, which OpenSSL 3.0 would parse again | ce0400f, working from 63d24ca |

400 nodes on one machine with a load average of 100, 25 batches of 1,024 samples, `view -Ou --threads 4`.
Medians (ranges) of 15 alternating lookups, in ms; only the CPU times compare well. The nodes' time
includes their heartbeats during the lookup. Every resumption key was cached, which is that option's best case.

| Variant | Handshakes | Client CPU | CPU of all nodes | Wall |
|---|---|---|---|---|
| Direct | 401 | 415 (337-490) | 987 (674-1,146) | 580 (461-832) |
| Resumption | 401 resumed | 224 (186-289) | 620 (497-804) | 349 (221-472) |
| Relays, groups of 32 | 14 | 67 (58-109) | 309 (238-369) | 131 (98-174) |
| **Relays, groups of 64** | 8 | 57 (50-124) | 283 (207-404) | 145 (92-281) |
| Relays, groups of 128 | 5 | 52 (47-77) | 277 (198-408) | 148 (91-225) |
| One relay | 2 | 47 (38-74) | 266 (192-292) | 145 (92-256) |
| Groups of 64, and resumption | 8 resumed | 55 (41-98) | 287 (206-368) | 140 (85-202) |

## Decision

Relays stay, and resumption was removed. I expected a resumed connection to cost a fifth of a full one. It costs
half, because the socket, the key exchange and OpenSSL's set-up remain. It would save a coordinator about as much
per new process, but the [overload](overload.md) had another cause, and the keys are secrets in a cache directory.

- One relay has the least CPU time, but on a one-core server it forwards all 400 calls in series. 64 is a compromise
  that was not measured on such servers.
- A fixed relay per group, not a random one, is what keeps its connections open. They are cold after its restart:
  the slowest of 11 lookups below, presumably the first, took as long as with 0.1.0.
- Each call is relayed by itself, not gathered into one response, so a slow node delays no other result, and the
  executor's failover is unchanged.
- A client opens its own connection after 8 calls to a node, or for any large read. A long-lived client so ends
  up as before, and the relays carry only the start of each process. The 8 was not tuned.

## Result

`bench/runner.py cold-lookup --machines 400 --batches 25 --samples 1024 --sites 4000 --users 1 --disk-rate 0 --lookups 11`
on an idle 32-core machine, three alternating runs, in ms:

| | 8c8f859 | 0dc43ee | Ratio |
|---|---|---|---|
| Median | 179; 176; 163 | 86; 75; 62 | 0.48; 0.43; 0.38 |
| Slowest | 227; 187; 175 | 222; 185; 205 | |

The target of 0.25 is missed on one machine. There 0.1.0 spreads its handshakes over 16 threads and receives its
30 MB through loopback, while the 400 nodes' tasks share the client's cores. It was not measured on 400 real servers,
where 0.1.0 had 4 cores and a link of 180 MB/s.

On 48 real one-core servers, which share one relay, 11 lookups after a restart took 0.15 to 0.68 s, with a median of 0.21.
There was no run without relays beside it, and an earlier cluster had given 0.14 to 0.19 without them, so relays show no
gain at that size. The first lookups of 16 users at once took 1.4 to 1.6 s. The cause was not isolated; the relay's 1 s
timeout followed by direct calls would fit.

The client's profile is now flat: the network threads take 37% and page faults 12%. The serial steps are the
coordinator's handshake, the plan, the sample names, the site index, the site page and the cells. The handshakes with
the relays were a further step, and now start when the plan arrives; that was not timed by itself. The names could
overlap with the scan, and the site index could be skipped by a task on the node; neither was built.

## The remaining time

One lookup on 400 local nodes with `--threads 4`, from timestamps of its system calls, at a load average of 60 with a raised
scheduling weight:

| Until, ms | Step |
|---|---|
| 5.6 | Process start, loader and command line |
| 10.3 | OpenSSL's set-up and the certificate files |
| 16.4 | The coordinator's handshake and the plan, 86 kB |
| 24.9 | Parsing the plan; 7 relay handshakes beside the request for the sample names |
| 30.2 | The header of 25,600 samples, and the scan's set-up |
| 34 | The site searches |
| 63 | 400 tile tasks |
| 67.6 | Decoding, output and exit |

There are three round trips to the coordinator, three to a relay and one per stage of the scan; the names overlap with the
relays' handshakes. The tile tasks take the nodes 250 ms of CPU time with a flat profile, which only a single machine has to
share. The client takes 61 ms, a third of it in page faults.

| Change | Gain |
|---|---|
| No huge pages for the heaps of a `view` of at most 10,000 positions | With 4 threads and 2.5 s between lookups, so that the hypervisor reclaims free pages: 92 to 78 ms, and 85 to 68 ms of CPU time. Back to back, 71 to 70 ms |
| `view` formats its statistics only with `--stats` | 1.2 ms of CPU time in the profile |
| Without relays, the nodes' handshakes start when the plan arrives | On 24 local nodes under load, medians of 25: 87 to 76 ms, and 78 to 73. Before both changes, a lookup on 24 real servers took 72 to 79 ms, and 55 to 60 with 0.1.0 |

The [smaller OpenSSL provider](overload.md) would save about 4 ms more. Leaving out OpenSSL's error strings saves 0.7 ms, and
they cannot be loaded later.
