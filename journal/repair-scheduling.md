# Repair scheduling

## Problem

A dead server's chunks have counterparts on most other servers, and a new batch's position-major
chunks go to all of them. Unbounded, either would occupy every disk at once. The leader also has to
track 12 M chunks without rescanning them.

## Decisions

**One pure scheduler.** `RepairScheduler` takes records and inventories and returns jobs. The leader
and the simulation both drive it.

**Assess on change.** A new inventory is compared with the last one, and only the stripes that differ
are assessed again. An inventory counts against a record only if it was requested after that record
was seen; otherwise a chunk that was just written would look lost.

**A job covers a stripe, not a chunk.** It needs two etcd writes, so a job per chunk would write a
stripe's record 34 times for its transposition.

**No etcd lease.** Followers probe the leader and replace it by compare-and-swap. Reading the code, I
found that two coordinators that reach etcd but not each other would replace each other endlessly. A
replaced leader now waits much longer before it replaces its successor. No test covers that.

**Position-major chunks wait 10 s for a machine, not 5 minutes.** On 24 real machines with 3 down, read
amplification rose from 1.6 to 3.9: a single-variant lookup in a sample-major chunk read 2.6 MB instead
of 73 kB. So a few lookups cost more than rebuilding the chunk. The price is that a longer restart
rebuilds some chunks needlessly. A chunk that scans are missing does not wait at all
([tail-latency.md](tail-latency.md)).

## Leader CPU time

`fidelis-simulate-maintenance`, one core, on a machine with a load of 10 to 70. The times include the
simulated nodes' own work.

| Machines, chunks | First assessment | Idle round | 3 deaths to the first job | Per repair | Transfers per round |
|---|---|---|---|---|---|
| 400, 2.4 M | 5.9 s | 0.07 ms | 0.40 s | 2.5 ms | 40.0 of 40 |
| 1,000, 12.1 M | 39 s | 0.30 ms | 1.1 s | 7.2 ms | 40.0 of 40 |

The second run peaked at 3.5 GB, simulated nodes included. So at 1.5 PB a new leader needs most of a
minute before its first repair; scans do not depend on it. The time per repair grows with the chunks
per node, because each inventory is sent whole. At 256 MB per chunk that is far below a transfer's time.

## The limits, off and on

`bench/maintenance_traffic.py` on one machine with emulated disks and a load of 50 to 140 from other
work; one run per row. Each repair follows the loss of 3 machines. "Written at once" comes from the
chunk files' timestamps, bytes from the nodes' counters, and "sources at once" from the leader.

400 machines, disks of 0.25 MiB/s, ingest and transposition of one batch:

| Limits | Chunks | Written at once | Older bytes rewritten | Written ÷ stored | Time |
|---|---|---|---|---|---|
| Off | 222 | 120 | 0 | 1.000 | 37 s |
| On | 222 | 52 | 0 | 1.000 | 105 s |
| On, `--samples-per-tile 16 --extent-size 8K` | 4,103 | 80 | 0 | 1.000 | 56 s |

The bound is not free: on otherwise idle disks this batch took 2.8 times as long.

| Machines, disk | Limits | Sources per decode | Idle rate ÷ one disk | Sources at once | Sources per data chunk | Read ÷ lost | Scans kept |
|---|---|---|---|---|---|---|---|
| 40, 4 MiB/s | Off | 1 | 3.6 | 52 | 1.53 | 2.94 | 0.89 |
| 40, 4 MiB/s | On | 1 | 3.8 | 33 | 1.66 | 2.01 | 0.99 |
| 40, 4 MiB/s | On | 3 | 4.8 | 76 | 1.40 | 2.73 | 0.93 |
| 400, 0.25 MiB/s, small tiles | On | 4 | **10.9** | 79 | 1.00 | 2.54 | not run |

- Counting a parity decode as one source, by reading its 17 chunks in turn, made it the tail of the
  rebuild. A decode now reads 4 at once and counts as 4 of the 80. The third row was meant to have 4,
  but had 3 by a mistake in the pool size. Its gain (3.8 to 4.8) is from single runs that lost
  different chunks.
- "Sources at once" is an upper bound that counts each decode's reads as distinct machines, so it can
  exceed the machine count.
- On 40 machines, about 1 slot in 20 that loses a chunk loses both and needs 17 sources. That, and the
  share of parity among the lost chunks, moves read ÷ lost around the expected 2.3, which is
  (34 + 3 × 17) ÷ 37. Three of these four runs miss the target of 2.5. A stripe that has lost two parity
  chunks reads its data twice; decoding both in one pass is not built.
- In the "scans kept" runs, 96% to 100% of the repair was done within the scan window, so it may have
  ended early, and the figure may be too high.
- The first 400-machine runs had 4 chunks per machine and say nothing about repair. The small-tile run
  was stopped before its scan phase and its run with the limits off.

After the changes of [tail-latency.md](tail-latency.md), one run at a load of 240: `maintenance_traffic --machines 400
--batches 4 --samples 1024 --sites 100000 --disk-rate 0.5 --limits on --seconds 12 --users 24 --seed 47`, with
`--samples-per-tile=16` and `--extent-size=16K` as ingest options. The ingest wrote to 70 machines at once, and
1.000 times what it stored. The repair of 14 MB ran at 6.1 times one disk from 60 sources at once, and scans
kept 0.96. Sources per data chunk were 1.30 and read ÷ lost 2.90, which miss the targets. One slot that lost both
chunks, among about 50, would explain both.
