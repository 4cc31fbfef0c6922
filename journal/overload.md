# Overload

Coordinators on one core ran up to 256 plans each, missed their keepalives and votes, and were then sent
each request up to 7 times. The queues, the token budget and the longer keepalive interval of
`docs/internals/format/wire.md` were added together; none was measured alone, and the number of scan calls per CPU is not tuned.

`bench/overload.py --users 30 --seconds 2 --warmup-seconds 1 --overload-seconds 8` on an idle 32-core
machine. Each concurrent scan has a new session, and all connect at once. The first two commits ran
alternately with `--ramp-seconds 8`; the third ran alone, with 22.

| Commit | Peak scans/s | Sessions | Scans/s | ÷ peak | Failed | Normal after |
|---|---|---|---|---|---|---|
| 8c8f859 | 1,659; 2,038; 1,705 | 1,440 | 455; 416; 687 | 0.27; 0.20; 0.40 | 734; 685; 578 | over 5 s |
| 3d25a74 | 1,422 | 720 | 1,242 | 0.87 | 0 | 1 s |
| 3d25a74 | 1,534; 1,650 | 1,440 | 807; 660 | 0.53; 0.40 | 0; 0 | 1 s; 1 s |
| 65bddf0, with catalog epochs | 1,560; 1,928; 1,808 | 2,880 | 337; 415; 398 | 0.22 each | 1,521; 958; 579 | over 5 s; 2 s; 3 s |

The target of 0.9 without a failed scan was missed. The guess that a longer ramp would hide only a
one-time cost of connecting was not confirmed: the last commit saturated at 96 sessions, which doubled
the load.

## Where the CPU went

These are single 6 s runs of an `-O1` build on a busy machine, so only the counts compare well.

| Build | Sessions | Plans and manifest requests per scan | Handshakes per session | Coordinator ms per scan | Failed |
|---|---|---|---|---|---|
| Before | 24 | 1.0 and 0.2 | | 2.3 | 0 |
| Before | 720 | 1.3 and 1.0 | | 8.8 | 0 |
| Handshake queue | 720 | 7.0 and 1.2; 1.5 and 1.0 | not counted; 4.1 | 31.2; 7.5 | 475; 0 |
| And hedges cancelled | 720 | 1.4 and 1.0; 1.2 and 1.0 | 4.1; 4.1 | 7.3; 6.2 | 0; 0 |
| The same | 1,440 | 1.7 and 1.2 | 4.1 | 10.7 | 0 |
| And keepalives sent early | 720 | 1.5 and 1.1 | 4.0 | 7.4 | 0 |

- In `perf`, OpenSSL took a third of the samples at 720 sessions, and the kernel 30%. At 24 sessions the
  kernel took 45%, mostly for thread switches and sockets, and planning and the audit log were not among the
  first 30 symbols. So 16 scan calls per CPU, not 8, now share the quorum checks; that was not measured alone.
- Handshakes were not the only cause. A session of the overload runs so few scans that nearly each missed
  the manifest cache and made a second request. Plans now include the descriptions.
- A wrong guess: that cancelling hedges would save most handshakes. A new session still spends its 3
  hedges, and the queue dropped only 174 of 3,092 connections.
- The run with 475 failures did not recur in five more. Its errors were not recorded.

## Result

The first command with `--ramp-seconds 22 --sweep 48 96`, at 02b2738, on the idle machine, without
alternating with an older commit:

| Peak scans/s | Sessions | Scans/s in the ramp | Scans/s after it | ÷ peak | Failed | Normal after |
|---|---|---|---|---|---|---|
| 1,981 | 1,440 | 1,231 | 2,211 | 1.12 | 0 | 1 s |
| 2,050; 2,092 | 2,880 | 612; 805 | 1,719; 1,743 | 0.84; 0.83 | 0; 0 | 2 s; 2 s |

Three runs at 2fce85c swept up to 192 sessions, with peaks of 2,110, 2,068 and 2,333, and a ramp of 14 s.
A parsing bug lost their overload rates. The third had 5,760 sessions, and 23 scans failed; their errors
were lost too. So the target is still missed.

## Second attempt

Throughput per second showed two phases, with a cause each. The figures in this section are single runs on a
loaded machine, with a core reserved for the coordinators, 7 cores for everything else, and a driver that only plans.

**Connecting.** 2,880 sessions cost 9,270 handshakes of 1.7 ms, so the first 18 s had 160 to 370 scans/s. A new
session hedges, because a starved coordinator accepts late. A cancelled hedge closed its connection only if that
coordinator had already sent a keepalive, which it mostly had not. Now any connection whose server has not begun the
handshake is closed: 3.22 handshakes per session became 1.13, and the 18 s became 7. With starved clients it is
1.5 to 2.9. [Resumption](cold-lookup.md) would only have halved a handshake's cost.

**Afterwards.** A quorum check costs about 0.7 ms, and only the 16 running calls shared one. A queued call pays for
two keepalives and a revocation poll, and gained nothing in return. Now a query accepts any check that began after its
arrival, so a long queue needs almost none.

| Build | Peak at 96 and 192 sessions | 2,880 sessions, last 3 of 14 s | Handshakes per session |
|---|---|---|---|
| Before | 1,200 to 1,380 | 740 to 1,170, still connecting | 1.55 |
| Checks shared by arrival time, 16 calls per CPU | 860 to 1,900 | 1,160 to 1,480 | 2.22 |
| And 2 calls per CPU | 1,660 to 2,350 | 2,890 to 2,960 | 1.45 |

With 16, handlers that no longer blocked took the CPU from the network threads. Requests then waited in the sockets
without keepalives, and established sessions hedged.

A wrong guess: that audit lines matter. Their system calls take about 4% of the samples, and were left as they are.

The 23 failures were not reproduced. By reading, two paths could fail a scan that had only waited: time in a
handshake queue counted towards its 30 s, and a node's `kBusy` did not extend its retries. Both are fixed.

### On the idle machine

`bench/overload.py --users 30 --seconds 2 --warmup-seconds 1.5 --overload-seconds 8` at 0dc43ee, which has the first
change and not the second. The last two runs had `--sweep 96 192 --sessions N`, and the last a ramp of 16 s for 10.

| Peak scans/s | Saturating sessions | Sessions | Scans/s in the ramp | After it | ÷ peak | Failed | Normal after |
|---|---|---|---|---|---|---|---|
| 2,272 | 96 | 2,880 | 742 | 1,687 | 0.74 | 0 | 2 s |
| 1,758 | 96 | 2,880 | 743 | 1,690 | 0.96 | 0 | 2 s |
| 3,301 | 192 | 5,760 | 769 | 2,029 | 0.61 | 0 | 2 s |

The first run's sweep gave about 1,000 scans/s from 3 to 24 sessions, 1,679 at 48, 2,204 at 96 and 2,272 at 192. The core
is busy from 3 sessions on, and the rate then grows with the sharing of quorum checks.

The second change has not run on an idle machine. On the loaded one it raised the peak too, to 4,400 at 384 sessions.
With 5,760 sessions on the 7 cores it averaged 602 scans/s over 24 s; with a queued call polled every 500 ms, not 60,
1,388 over 22 s, against 216 for 0dc43ee. No scan failed, but the p99 was 32 s, and the rate fell from 2,500 to 300 in the
last seconds. A second run stayed at 500 to 1,100 for 34 s, with 2.9 handshakes per session. I guessed that queued handshakes, at one
per iteration of a busy event loop, reach their 10 s limit and queue again elsewhere. With a limit of 60 s, one run held
1,850 to 3,020 from its 11th second on, with 2.1 handshakes per session and a p99 of 21 s. The limit is now 25 s, since
those keepalives are not authenticated. One run with it gave only 300 to 1,100, with 2.6 handshakes per session, so the
guess is not confirmed, and the runs may differ by the machine's load. Untried: a longer hedge delay and inactivity
timeout for a session whose last call was queued.

At ca17bda, on the idle machine, the sweep gave 1,351, 1,830, 1,860, 3,855 and 4,204 scans/s at 24, 48, 96, 192 and 384 sessions,
without a failure. The whole script was stopped after 100 s, in its overload step, which so gave no figure.

## Third attempt: the causes

`bench/runner.py overload` replaced `bench/overload.py`. The figures of this section are single runs at a load average of
100 to 250, with a raised scheduling weight, 7 cores for the clients and a driver that only plans, so that the load
generator is not the limit. The driver logged the reason of every call after a request's first. 4,320 sessions, measured
from second 18 to 23:

| Build | Handshakes per session | Coordinator µs per scan, with the ramp | Scans/s | At 192 sessions |
|---|---|---|---|---|
| Before | 2.69 | 1,931 | 219 | 1,948 |
| The hedge delay follows the recent latency | 1.63 | 546 | 4,892 | 2,316 |
| And every handshake step is queued; users are served in order of arrival | 1.006 | 351 | 4,810 | 3,518 |

Duplicate plans were not the cause: 1.03 per scan before. `perf` showed the core still in OpenSSL after 18 s. A handshake
costs 1.3 to 2 ms and a plan 0.2, and two mechanisms kept making new ones:

1. **Hedges of connected sessions.** 42 runnable threads share the core, so a request lay unread for over 60 ms, which looks
   like a paused coordinator. The hedge needed a handshake, which made the next request later. A session now waits as long as
   its recent scan calls took. Such hedges fell to about 40 in a run.
2. **False loss of the quorum.** The rest, 2,600 calls, followed "the catalog has no quorum". Only a handshake's first step
   was queued, and a vote waited for a step in each of its three iterations. A majority then seemed unresponsive, and one
   failed check sent every queued call to another coordinator. Now all steps are queued, one per 4 iterations. The two parts
   of this change were not measured apart.

The last column has a third cause. Users took turns in the order of their names, so a call that had just arrived was often
next, and needed a quorum check of its own. In order of arrival, one check serves a rotation.

A new session still spends its 3 hedges when thousands connect at once. They are closed before their handshakes, unless the
client itself is short of CPU: 2,880 sessions with whole scans on the 7 loaded cores made 1.67 handshakes each, and
spent 91% of their time outside planning.

Not built:

- **A busy reply with a retry time.** No call was refused in these runs; waiting in the queue costs one keepalive per 2 s.
- **Votes from only a majority.** It would save half of a quorum check, but a plan would wait for the slowest of 4 voters, not
  the fourth of 7, which lengthens the tail on busy one-core servers.
- **A cheaper handshake.** OpenSSL 3.0 searches all of its decoders for each certificate's key. In a test program, a provider that
  exposes only the algorithms in use took a handshake from 1,250 to 820 µs on the server and from 950 to 660 on the client. It
  would bypass the providers of `openssl.cnf`.

### On the idle machine

`bench/runner.py overload --machines 7 --batches 25 --samples 16 --sites 200 --profile gt --disk-rate 0 --users 30
--peak-sessions 192 384 --step-seconds 3 --overload-seconds 6` at c553315, with whole, checked scans on 32 cores. The first run
also swept 96, 288 and 768 sessions, which gave 1,876, 3,536 and 3,658 scans/s. 0.1.0 was not run beside it.

| Peak scans/s | `--sessions` | `--ramp-seconds` | Scans/s | ÷ peak | Handshakes per session | Failed | p99, s | Normal after |
|---|---|---|---|---|---|---|---|---|
| 4,075 | 8,640 | 16 | 2,726 | 0.67 | 1.01 | 0 | 34 | over 5 s |
| 3,961 | 5,760 | 28 | 3,442 | 0.87 | 1.11 | 0 | 31 | 2 s |
| 4,026 | 8,640 | 44 | 2,830 | 0.70 | 1.36 | 3 | 57 | over 5 s |

The target is still missed. All three runs saturated at 384 sessions, so it asks for 11,520, whose 3 threads each exceed this
machine's 32,768 process IDs. These are 15 and 22.5 times the saturating concurrency. Planning was 98% of the scans' time,
and the clients took 10 of their 31 cores, so the load generator was not the limit.

A p99 as long as the run suggests that some sessions still waited for their first handshake during the measurement. My guess is
that one step per 4 iterations becomes too few once connected sessions fill the iterations. A session then reaches the 25 s limit and
queues again elsewhere, which would explain why the handshakes per session grow with the run's length. The 3 scans failed
with "the catalog has no quorum", so votes can still be late. Untried: a fixed share of each loop's time for handshakes, and a
network thread for votes alone.

`bench/many_batches.py` at the same commit: a sample's scan at 130 batches took 0.96 to 1.04 times as long as at one batch, and its
plan 0.99 to 1.09 times.
