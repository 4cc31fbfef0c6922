# etcd membership

## Problem

Raft assumes that a member remembers its log and its vote. A member with an old or empty disk does
not, and etcd lets it vote: commit on exactly 4 of 7, roll one of them back, stop the other 3, and
the remaining 4 elect a leader without the key. The prototype's safe procedure was one script that
saw every disk. Here it has to run on 7 machines with no operator, and dead voters must be replaced,
or two rounds of 3 losses end the quorum.

All timings are from one 32-core machine that other work kept at a load of 45 to 130.

## Design

Each coordinator has a supervisor, which alone starts its member. Supervisors exchange one report a
second on a port of their own, so nothing here depends on the catalog.

**With a leader.** The returning member commits a barrier without taking part, so each acknowledged
entry is on 4 of the other 6, and any quorum that includes it includes a holder. It then moves the
leadership, because the old leader remembers how much of the log the member had, and etcd panics
when the member has less. The barrier deletes a key that never exists, so it changes no revision.

**Without a leader.** A stopped member starts only if fewer than 4 others run or have a longer log.
Exactly 4 then run, a leader needs all of their votes, and so it has the longest log among those that
answered. An acknowledged entry is on 4 members, so it survives 3 that are absent, old or empty.
`ColdStart.EveryQuorumHoldsTheCommitAfterAnyThreeFaults` checks all 40,460 such cases. Empty disks are
visible, so they never count towards the 4. An old disk is not, which leaves 4 faults to the commit
records.

**Replacement.** The leader's supervisor adds a standby as a learner, promotes it, and only then
removes the dead voter. The member list is gossiped and saved outside etcd, because a restart needs
it before etcd runs.

## Options

| Question | Chosen | Rejected, and why |
|---|---|---|
| How a member returns | Barrier and leadership transfer | Remove and add as a learner: two changes of membership and a full copy for every reboot |
| Whether a returning member keeps its log | Yes, unless a cold start ran without it | Always deleting: after a power cut, 3 of 7 intact logs would be thrown away |
| Order of a replacement | Add, then remove | Remove first: a drain would pass through 6 voters, which survive only 2 losses |
| Who can become a voter | Standby coordinators on 21 more machines; 6 MB and 0.3% of a core each | Nodes that spawn coordinators: every host would need the CA key and an etcd certificate |
| How a member without data starts | From an empty log that the supervisor writes | etcd's own join; see below |
| Election timeout | 0.5 s | Not varied; [catalog.md](catalog.md) has the stall that it gives |

## What failed

1. **The first start took 6.5 s in the prototype.** Each new member asks its peers in URL order
   whether it has run before, and waits a second for each that is still asking. Now the lowest URL
   starts alone, and the others get their answer from it. My first version still took 2.4 s to a
   loaded catalog, because the supervisor blocked for 2 s on the status of a member without a quorum,
   and so did not report that it had started.
2. **Two empty members deadlocked.** etcd's join asks every peer for its version without a timeout,
   before it serves such requests itself. The fault suite hit it in 2 of about 5 runs. I first
   serialized the joins and added a watchdog (commit 8b1fc29). That was correct, but each paused peer
   still cost a join about 10 s. Writing a three-record log with the member's identity makes etcd
   skip the join and wait for the leader, and removed the serialization again.

   | 3 voters replaced, time of `fidelis wait` | etcd's join | Empty log |
   |---|---|---|
   | Killed, 3 runs | 5.9, 6.7, 6.8 s | 4.3, 6.1, 6.5 s |
   | Paused, 1 run | 113 s | 15.7 s |

3. **A paused supervisor beside a running leader** blocked every return and replacement, since both
   go through it. The first healthy voter now takes the leadership after 3 s.
4. **`wait` returned before the replacement.** A voter killed a moment earlier was healthy in its
   last report. `wait` now probes.
5. **Silent divergence after 4 faults**, found by reasoning and not reproduced. The new quorum can
   reuse a term that an absent member's log holds, and Raft then sees no conflict. A cold start
   therefore records whose logs it compared, and any other member deletes its log when it returns.
   A member that stays running behind a partition through such a restart is not covered; the commit
   records still stop the new quorum from serving.
6. **A leadership transfer drops proposals silently.** In 1 of 8 returns a catalog read waited 3.1 s
   for its barrier's timeout; the longest read in each of the other 7 was under 0.2 s.
7. **New clients waited 150 ms for each paused coordinator in turn**: median 0.49 s with 3 paused.
   After a silence a client now calls 3 more at once: 0.18 s. That was measured in the same runs as
   the empty log, which does not affect it.
8. **`recover-catalog` reset etcd twice, or failed.** Its retry reached a coordinator that still
   believed, for up to a second, that no quorum could form. That belief is now tied to the epoch.

## Random rounds

`bench/etcd_rounds.py` commits keys on exactly 4 members, makes 3 members old, empty or absent,
usually kills all 7 too, and then reads every key from every member. SIGKILL only, no partitions.

No key was lost: 600 keys in 60 rounds with etcd's join (`--seed 1`), and 800 in 80 rounds with the
empty log (`--seed 2 --rounds 80`). Time until every returning machine serves, in the second run:

| Start | Rounds | Median | Maximum |
|---|---|---|---|
| Beside a quorum | 20 | 1.2 s | 2.5 s |
| Without a quorum, all 7 present | 17 | 2.4 s | 3.1 s |
| Without a quorum, some absent (3 s of grace) | 43 | 4.5 s | 5.4 s |

## Idle cost

I guessed that Raft heartbeats made an idle member expensive. They do not: most of it is the
catalog's 10 reads a second during the minute after a request. Percent of a core for a typical
follower, one run of 6 s each:

| `GOMAXPROCS`, heartbeat | Just after `cluster up` | Coordinators paused |
|---|---|---|
| 4, 50 ms | 7.9 | 3.9 |
| 4, 100 ms | 8.4 | 3.3 |
| 1, 50 ms | 6.7 | |
| 1, 100 ms | 6.0 | 2.6 |

The heartbeat stays at 50 ms, and `GOMAXPROCS` is the CPU count up to 4.

## `cluster up`

| Machines | New | Restart | New, pinned to 2 cores |
|---|---|---|---|
| 7 | 2.0, 2.1, 2.0 s | 2.2, 2.0, 2.3 s | |
| 24 | 2.1, 2.2, 2.1 s | 2.2, 2.5, 2.1 s | 4.9 s |
| 400 | 5.2 s | 5.2 s | 33 s |
| 1,000 | 14.4 s | | |

1.5 s of each is the catalog's wait for the nodes' first heartbeats. Idle at 1,000 machines, a node
takes 3 MB and 0.08% of a core, a voter's coordinator 41 MB and 19%, and etcd 50 MB and 7%.
