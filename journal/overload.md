# Overload

Coordinators on one core ran up to 256 plans each, missed their keepalives and votes, and were then sent
each request up to 7 times. The queues, the token budget and the longer keepalive interval of
`docs/format/wire.md` were added together; none was measured alone, and the number of scan calls per CPU is not tuned.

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

Untried: a cheaper handshake, and a longer hedge delay for a session's first connection.
