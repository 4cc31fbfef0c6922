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

## Why the small clusters exceed the limits

`runner repair` replaced `maintenance_traffic.py`, which needed the nodes' files. Before each fault, the victims' chunk files were
listed, and the sources and bytes that their repair needs were counted from the names and sizes. `--batches 3 --sites 200000
--users 24 --ingest-option=--extent-size=8K`, one run each, at a load of 70 to 150:

| Machines | Lost data chunks; tiles without both | Sources per data chunk: counted; measured | Read ÷ lost: counted; measured | Counted without those tiles |
|---|---|---|---|---|
| 40 | 401; 15 | 1.60; 1.67 | 2.92; 3.07 | 1 and 2.30 |
| 120 | 123; 1 | 1.130; 1.130 | 2.413; 2.415 | 1 and 2.31 |

The count on 40 machines included 41 data chunks of a withdrawn batch, which were not repaired; 360 chunks with those 15 tiles give
exactly 1.667. So tiles that lost both layouts explain the whole excess, and no chunk is read needlessly. On N machines, 3 losses
take both chunks of one tile per N − 1 lost data chunks, and each costs 16 further sources. That gives 1 + 16 ÷ (N − 1) sources and about
2.3 + 15 ÷ (N − 1) for read ÷ lost: 1.41 and 2.68 at 40, 1.13 and 2.43 at 120, and 1.04 and 2.34 at 400.

| Not built | Gain | Cost |
|---|---|---|
| One decode for all of a stripe's lost parity chunks and tiles | 2.92 to 2.79 and 2.41 to 2.27 in these runs; it falls as 1 ÷ N | A build with several targets |
| Counterparts on few machines, so that 3 losses rarely hit a pair | The same mean, with rarer and larger events | A machine's repair would have few sources |

**Scans kept.** The former 0.80 and 0.89 compared two separate runs of 12 s by the clients' bytes. On these disks a gene takes about as long, so the
start and the end of a run decided the figure: the same method gave 1.27 on 40 machines. The scenario now runs one trace, resumes maintenance in its
middle, and reads the nodes' counters. On 120 machines with disks of 0.5 MiB/s and windows of 20 s, scans kept 1.01 of their disk bytes and 0.99 of
their sent bytes, and the repair took 6% as many disk bytes as they. `background_share` gives it 5% of a saturated disk.
