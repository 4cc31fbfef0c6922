# Overload

Coordinators on one core ran up to 256 plans each, missed their keepalives and votes, and were then sent
each request up to 7 times. The queues, the token budget and the longer keepalive interval of
`docs/format/wire.md` were added together; none was measured alone, and 8 scan calls per CPU is not tuned.

`bench/overload.py --users 30 --seconds 2 --warmup-seconds 1 --overload-seconds 8` on an idle 32-core
machine. Each concurrent scan has a new session, and all connect at once. The first two commits ran
alternately with `--ramp-seconds 8`; the third ran alone, with 22.

| Commit | Peak scans/s | Sessions | Scans/s | ÷ peak | Failed | Normal after |
|---|---|---|---|---|---|---|
| 8c8f859 | 1,659; 2,038; 1,705 | 1,440 | 455; 416; 687 | 0.27; 0.20; 0.40 | 734; 685; 578 | over 5 s |
| 3d25a74 | 1,422 | 720 | 1,242 | 0.87 | 0 | 1 s |
| 3d25a74 | 1,534; 1,650 | 1,440 | 807; 660 | 0.53; 0.40 | 0; 0 | 1 s; 1 s |
| 65bddf0, with catalog epochs | 1,560; 1,928; 1,808 | 2,880 | 337; 415; 398 | 0.22 each | 1,521; 958; 579 | over 5 s; 2 s; 3 s |

The target of 0.9 without a failed scan is missed. The guess that a longer ramp would hide only a
one-time cost of connecting was not confirmed: the last commit saturated at 96 sessions, which doubled
the load.

The probable cause, not profiled: TLS handshakes run on the network threads, outside the queues. A
coordinator with a backlog of them is silent, so each new session connects to all 7, gives up after 4 s
and connects again. It gets no `kBusy`, so its 30 s timeout does not restart. Untried: admitting
handshakes at a bounded rate, skipping those whose client has left, keeping a pending handshake for longer
than 4 s, and cancelling hedges once one coordinator is active.
