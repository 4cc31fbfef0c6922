# The time of a write when etcd's leader fails

## Problem

`test_leadership_avoids_faulty_voters` ([H100](bugs/H100-etcd-leadership-returns-to-faulty-voter.md)) failed in CI: its ingest exceeded the
client's 30 s. Three voters lose their large packets, and one of them leads. One run with a log line for each call and sample showed this:

| Seconds | Event |
|---|---|
| 0 | The request's large entry blocks the leader's log. A small entry has committed in the same sample, so the monitor sees no stall |
| 5 | The transaction times out. The retry's entry is the first that the monitor notices |
| 12 | After 6 samples, 1 s apart, the leader is stopped. Raft elects another faulty voter |
| 21 | That one is stopped too |
| 23 | The pending transaction, which was lost with its leader, times out. The retry succeeds |

In other runs one leader was stopped, and the client then called the other faulty machines. Each forwarded the large proposal to the
healthy leader, lost it, and waited for 5 s. Those waits alone were 15 s. The first guess, that the second leader was never
detected, was wrong.

## Changes

- **A barrier after each interval with writes,** and after an election. etcd 3.4 does not report its last index, so only a later entry shows a
  blocked one. An interval with one fsync and one commit counts as verified, so an idle cluster writes nothing.
- **Samples every 0.35 s during a stall.** The evidence is still 6 samples with an fsync and no commit, over 4 election timeouts.
  A follower now counts only if its messages arrived in 4 of them, where the last one sufficed.
- **A lost proposal fails early.** After 0.5 s, and 1 s more per MB, the coordinator reads its member linearizably. A new term, or no answer within
  1 s, ends the transaction with an unknown outcome, as its timeout did. Every request already needs such a read before its transaction.
  Recoveries keep the whole timeout, because a retry repeats all of their work. The first version also ended the maintenance leader's
  transactions after a failed read. An overloaded machine then discarded finished transfers, with no other member to turn to, so only a new term ends those.

| Ingest in that test, 4 at once on 5 loaded cores | Runs | Failed | Least | Median | Greatest |
|---|---|---|---|---|---|
| Before | 20 | 5 | 12.8 s | 20.5 s | 30 s |
| After | 32 | 0 | 4.1 s | 6.2 s | 14.2 s |
| After, 2 at once beside 4 other fault tests | 24 | 0 | 6.2 s | 11.2 s | 21.3 s |

In the last series the slowest single request took 18.2 s. The three changes were measured only together, and the series one after the other. Each further faulty leader now costs about 4 s; no run had all three.

## The margins of other tests

A client that logged each slow request ran about 100 fault tests of etcd and the coordinators once. These used the largest shares of their timeouts:

| Test | Seconds | Timeout |
|---|---|---|
| `test_commit_with_unreachable_repair_source` | 46 to 104 in 8 runs; 36 to 54 in 8 after [a change](bugs/H97-partitioned-repair-target.md) | 120, and more while repair advances |
| `test_start_beside_broken_links` | 25 and over 30 | The test repeats its scan for 80 |
| `test_catalog_caches_do_not_reload_together` | 59 | 120 |
| `test_writes_survive_leader_with_slow_fsync`, `test_stall_of_all_disks_fails_no_scan_and_starts_no_repair` | 14 and 15 | 30 |

## What did not help

With 6 or 7 clusters on 5 cores, a round of the supervisor takes 0.6 to 1 s, and each faulty leader 6.5 s. Requiring only 4 samples gave a median of 11.0 s and
a maximum of 19.8 s in 24 runs, against 10.4 s and 17.7 s in 16 runs with 6. So the stronger evidence stayed.

## Rejected, by reasoning

| Option | Why not |
|---|---|
| The leader sends padded probes to its followers | As fast, but another connection per follower, and it finds only this one cause of a stall |
| A machine that loses large packets stops its member | Three such decisions leave no margin, and a fault of all machines would end the quorum |
| The client calls the next coordinator after 1 s | A slow etcd would get up to 7 copies of each write |
| A shorter timeout for all transactions | A slow disk would fail writes that it completes today |

## Cost

One empty entry per second while the catalog is written. A leader that needs over 2 s to send one entry to its followers is restarted,
where it had 5 s: that is under 160 Mbit/s for the largest entry, of 10 MB.
