# Placement by rack

## Problem

Placement knew only machines. On 100 local machines in 10 racks, one stopped rack failed 70 to 85% of the gene scans while
a batch had one layout. In the simulation of 1,000 machines and 2,375 stripes with both layouts:

| Racks | Stripes lost with some rack | With some two | Moves after labelling, of 87,125 chunks | Lost afterwards |
|---|---|---|---|---|
| 7 | 77 | 2,296 | 12,882 | 0 |
| 10 | 19 | 1,547 | 7,468 | 0 |
| 25 | 0 | 81 | 1,934 | 0 |

`fidelis-simulate-maintenance --machines 1000 --batches 125 --sample-groups 16 --site-groups 20 --racks N --label-after-ingest`

## One cost for every kind of placement

`RackConstraints` gives the weighted violations that a chunk would add in a rack, and `select_node` ranks by that first. An
ingest refuses a fourth primary, a repair or drain takes the least cost, rebalancing may not raise it, and a rack move must lower
it. The cost is the exact change of a sum over the stripe, so the moves end, and `wait` with them, also where the constraints
cannot hold. A solver for whole stripes was not built: every caller moves single chunks, and any transfer may fail.

- **Single moves get stuck** when all pairs of a large rack are full. A smaller cost for the excess that one rack's primaries cause by
  themselves moves it to a pair that another slot can leave. Without that cost, the test of small unequal racks fails at 7 racks.
  With it, 300 random layouts that were labelled after their ingests had no violation, nor had 300 others before and after a rack's loss.
- **The racks outrank the fourth machine.** After that loss of 1 rack in 7, 114 of the 300 had a machine margin of 3, not 4. None had before it.
- **A job's transfers can be published in any subset.** So a slot counts at its old and its new location, and a job has one rack move.
- **Parity in three racks** was a constraint at first. With stripes of 20 on 7 racks, 133 of 2,375 needed a swap to meet it, and stayed
  as violations. No promise depends on it, so it is now a preference.

## Balance

1,000 machines, 125 batches and 880,000 chunks, where the largest rack is twice the smallest. The largest deviation of a disk:

| Racks | After the ingests | 3 machines repaired | They have returned | Busiest disk's sample-major bytes ÷ mean |
|---|---|---|---|---|
| 7 | 5.3% | 5.4% | 5.1% | 1.15, and 1.45 after the return |
| 10 | 0.2% | 0.2% | 3.0% | 1.00 |
| 25 | 0.2% | 0.2% | 3.0% | 1.01 |

With 100 machines added after that (`--sample-groups 40 --site-groups 80 --rack-size-ratio 2 --added-machines 100`), the deviation is 3.0% at 7, 10 and
25 racks. At every step the rack margin is 2, and no stripe is lost with any rack or pair of racks.

Drains were simulated with 88,000 chunks only. There, placement took 23 to 24 µs per chunk, and 20.5 without labels (one run each).

A rack with over 3 in k + 3 of the disks cannot get its share of primaries. With 7 racks, a size ratio of 3 and 88,000 chunks:

| Option | Disk deviation | Region imbalance | Position-major imbalance |
|---|---|---|---|
| The costs as without racks | 9.7% | 1.56 | 1.07 |
| The same, once the rebalancer has moved 1,122 chunks | 8.0% | 1.83 | 1.24 |
| Position-major chunks compensate beyond 6% (chosen) | 6.6% | 2.00 | 1.14 |

The first lasts only until the next restart. The third moves nothing, but is the worst for a single region at these two tiles per node.
At a ratio of 5 it leaves 8.4%. `status` names such racks from their sizes, so that it does on an empty cluster too.

## Outages

A rack counts as down at 3/4 of its nodes. The leader polls a rack's other nodes as soon as one fails, and holds back the scans' demands meanwhile.

- The first guess was that parity in three racks keeps the margin at 2 during an outage. On 28 machines it did not: one machine often
  holds the last copies of two slots, and 11.5% of the rack was rebuilt at once. A stripe with a margin of 1 now waits if it would survive any other rack.
- Scans demand every position-major chunk that they miss, which on a small, busy cluster is nearly half of the rack. They now get 4% of its
  bytes in the first 5 minutes. What that limit costs the scans' p99 has not been measured.
- Stripes with one layout or `--position-fields` mostly have no such margin, and are rebuilt at once.

A store of 0.2.0 on 35 machines was labelled with 7 racks, and each rack was killed or paused for 14 s while one client scanned. No scan
failed or differed, and 0.7% of the bytes were rebuilt. The slowest scan took 3.1 s, in the first pause; its cause was not found.

Clients took over 3 silent machines for an overload of their own. They now allow a rack besides. Six region scans with 5 nodes paused,
for three racks, alternately on 0.2.0 and on this version, and with maintenance paused:

| Version | Rack 0 | Rack 1 | Rack 2 |
|---|---|---|---|
| 0.2.0 | 8.7 to 13.8 s | 0.2 to 4.2 s | 12.6 to 13.0 s |
| With racks | 0.2 to 1.0 s | 0.2 to 0.8 s | 0.2 to 0.8 s |

## The rack margin includes the voters

With 2 racks every stripe survives either one, but one of them has 4 of the 7 voters. A margin of 1 would promise scans that fail. So
`rack_margin` is the lesser of the two, and `stripe_rack_margin` has the stripes alone.

## What a second model tried

Real processes were labelled in rack order under the fault suite's workload, and its checker examined each history.

| Rack sizes | Rack failures | Slowest `view` without `--layout` | Slowest ingest |
|---|---|---|---|
| 6, 5, 4, 3, 2, 2, 2 | 8 kinds: power cut, pause, wipe, 4 partitions, and unreachable only for clients | 3.3 s | 17.5 s |
| 10 racks of 5 to 1, with 2 nodes per machine | The same | 1.9 s | 17.0 s |
| 25 racks of 5 to 1 | The same | 2.7 s | 13.1 s |
| 5, 4, 2, 2, 1, 1, 1 | 2 of 4 kinds at each of 15 failpoints of ingest, transposition and erasure | 2.7 s | 18.0 s |

The failed rack was the largest, a leader's, or that of the process at the failpoint. No promise was violated, and all 281 ingests and 141
withdrawals succeeded. 22 scans with `--layout position` failed, as they may. These runs preceded the fix of
[H106](bugs/H106-client-coordinators-in-one-rack.md), which their slow scans revealed. It does not explain the 3.1 s above, where a rack had one initial voter.
`tests/fault/test_rack_faults.py` keeps three of the steps.

- **3 machines cannot refuse an ingest.** Each takes at most one from a stripe's capacity, and k leaves 3 spare.
- **`check-stop` claimed no more than held.** Three random sets were extended while it allowed them, to 6, 9 and 8 of 28 machines. A scan and an
  ingest succeeded without each. The two sets that were paused, not killed, delayed the scan to 24 and 27 s: they exceed 3 machines besides one rack.
- **Also passed:** labelling while 3 machines were down, and a rack wiped between the two parts of an ingest.

## A third model's tests

Each ran once on real processes, with small batches, and passed:

- **7, 10 and 25 unequal racks in rack order,** 18 to 32 machines, under the checked workload. In each, a rack was killed, paused, partitioned or destroyed at 8
  failpoints of an ingest, a build and an erasure: that of etcd's leader, of the maintenance leader or of the paused process. These are 24
  samples of the combinations. Ingests resumed within 13 s. Of 2,147 scans, 12 failed, each for the withdrawal of a sample that it had selected.
- **A store of the release** on 36 machines was labelled with 10 unequal racks under scans, and reached a rack margin of 2. Each rack was then
  restarted after `check-stop`, which failed no scan and rebuilt no byte. Four cold starts, each without one rack, served after 6 to 13 s.
- **A change of the record set** was paused after its successor was stored. The leader's rack was then killed, partitioned, paused, and left off after a power cut.
- **The promise check** with `--machines 28 --racks 7` had 8 rounds that failed a rack, and no violation.
