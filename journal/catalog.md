# The catalog

The catalog has to answer "which chunks, on which nodes" in 20 ms at p99 with 125 batches and 12 M
chunks, survive any 3 machine losses, and never show a batch in part or too late.

All figures are from one shared 32-core machine with other builds and tests running (load average
in brackets), so latencies are pessimistic and noisy. `fidelis-planning` builds the synthetic
catalog in one real etcd member: 335,375 stripes, 12,406,125 chunks, 1.53 PB in one layout, 2.5 M
samples, 3,366 contigs, 1,000 nodes.

## Where stripe records and manifests live

The starting design kept only "manifest roots and placements" in etcd and stored the manifests on
the nodes, in stripes.

| Option | For | Against |
|---|---|---|
| Manifests in stripes, placements in etcd | The least in etcd | Placements alone need a key per stripe, so the key count is the same. A coordinator needs parity decoding and live nodes before it can plan, and the manifest stripes need a manifest of their own for recovery. Erasure changes sizes and digests, so it would rewrite a manifest and a placement together. Not built. |
| One key per batch | One compare-and-swap | 2,683 stripes of about 2.5 KB exceed the 1.5 MiB request limit, and every repair rewrites all of it. Not built. |
| **One record per stripe in etcd, the manifest in pages** | A repair or an erasure is one compare-and-swap on one key. Planning does no I/O. | Size: 1.38 GB of database at full scale, under a quota of 8 GiB. |

The second copy that recovery needs costs almost nothing: the commit record carries the manifest,
and each chunk file carries its stripe's record. A manifest is 13 KB compressed in the benchmark
(sequential sample names; hashed names take more), so 7 replicas are simpler than a stripe.

Measured at full scale: a coordinator loads the catalog in 20 to 25 s, and then holds 1.17 GB. etcd
is resident with 3.3 to 3.5 GB. The load is one sequence of 10,000-key pages through the JSON
gateway. It was left at that, since the other coordinators serve meanwhile.

## The cache

Snapshots are immutable and share unchanged batches and stripes, so a plan takes no lock and a
listener finds changes by comparing pointers. A stripe update copies one batch's 2,683 pointers.
Records stay serialized, with a table of slot offsets.

A coordinator talks only to its own member. The first sketch had the watch fail over between
members; but a member that is cut off usually shares that fate with its coordinator, and clients
fail over already. For the same reason a broken watch is never resumed: it means that the member
restarted, perhaps with another history under the same revision numbers.

## Planning speed

A gene region across all samples is the worst case: 10,000 slots, 1.16 MB. One client, manifests
cached, stripe records changing 100 times a second; time until the response is received.

| Version | p50 | p99 | Planner CPU, p50 |
|---|---|---|---|
| First: slots copied as bytes, one by one (load 13) | 30.5 ms | 42.7 ms | not measured |
| No search for the sample groups when all samples are selected (load 10 to 20) | 18.4 ms | 32.0 ms | not measured |
| A loop per pointer step, with prefetch; three runs (load 55 to 70) | 13.6, 11.2, 7.5 ms | 36.3, 21.9, 21.9 ms | 3.7, 3.4 ms |
| One buffer per batch instead of a string per slot (load 55) | 11.5 ms | 36.1 ms | 3.2 ms |

Wrong guess: that serialization would dominate. The profile of the first version had 32% in a
binary search over 2.5 M sample indexes that only found "all groups", and 32% in the cache misses
of four dependent loads per slot. The last row's gain is within the noise.

With 4 concurrent clients at load 50 to 75 the same code had a p99 of 78 ms at a planner CPU time of
3.1 ms (p50) and 5.3 ms (p99), so on this machine the tail is mostly waiting for a core. One genome
takes 0.5 ms of planner CPU and 1,000 scattered samples 1.7 ms. The first plan after a load takes
0.3 to 0.5 s to build the indexes; a later event rebuilds only the sample table. Placing a stripe
takes 0.5 ms, but a coordinator's first placement took 4.8 s, to account for the stored stripes.

A whole genome for all samples would be 5.7 M slots, ten times the message limit, so plans past
100,000 slots are paged.

## Events and records

Commits, withdrawals, freezes and users all have to survive the loss of etcd. Instead of a record
type and a recovery rule for each, every such change is a numbered event that holds the keys it
wrote, and recovery replays them. The number also orders the batches, defines a freeze (the batches
before it), and shows a missing record as a gap, because records are written in order.

- **"All but 3 machines" of which set?** The catalog's node list fails twice: it is empty after a
  total loss, and after two rounds of 3 permanent losses it can never be satisfied. So the nodes
  hold a list of the machines that were live when all records were last topped up.
- **Events were not enough.** An old copy of etcd can hold every event and still point at chunks
  that an erasure has deleted; the first version admitted it, and `recover-catalog` saw nothing to
  do. The leader now writes a watermark (sequence, revision) to 7 machines.
- **A stop flag in etcd, not in each process.** The coordinator that finds the catalog behind writes
  the key `recovery`, and every transaction requires its absence. Otherwise expiry could abort an
  attempt that the lost history had committed, and its chunks would be deleted.

## Reading the code against etcd 3.4.23

| Behavior | Source | Consequence |
|---|---|---|
| A ReadIndex is repeated under the same ID after 500 ms, and a paused leader can then answer a stale linearizable read | etcd issue 20418, pull request 21399; the installed binary contains the retry's log message | A read counts only within 450 ms of the previous confirmation. Otherwise a no-op delete goes through the log. Background reads keep the chain unbroken for 60 s after a request. The stale read was not reproduced here. |
| A watch can drop a delete at the compacted revision | etcd issue 18089 | Needs a watcher that is 10 minutes behind, at exactly that revision. A skipped revision now reloads the cache; a delete that is dropped beside a put would go unnoticed. |
| The transaction that crosses the quota is applied and still returns "database space exceeded" | `quotaApplierV3.Txn` | That error means "outcome unknown", like a timeout. Every step is idempotent. |
| At the quota, reads and plain deletes still work | Tested | The barrier is a `deleterange`, so scans continue with a full catalog. |
| The gateway omits default values and writes 64-bit integers as strings | Tested | An absent `succeeded` is false. |

A barrier for every plan would be simpler, but it puts an fsync on 4 voters' disks, which they may
share with a busy node, into every scan.

A barrier that met a leadership transfer was dropped and stalled its caller for the whole 3 s timeout,
in 1 of 4 rejoins of a member. It is now sent again after 0.3 s, with a doubling timeout.

Beast's eager parser waited for more bytes after a complete watch line, so the first watch delivered
nothing.

## Stall when voters fail

`bench/catalog_stall.py`, 7 machines, 25 requests a second from new processes, election timeout
0.5 s, load 55 to 80. The healthy median was 0.03 to 0.04 s. The longest request in each of 3 rounds:

| 3 voters | With the leader | Without |
|---|---|---|
| Killed | 0.63, 0.68, 0.52 s | 0.08, 0.07, 0.07 s |
| Paused | 0.93, 0.96, 0.72 s | 0.52, 0.55, 0.50 s |

Without the leader, the half second is a new client that waits for up to three paused coordinators
in turn.

## Plans without etcd's leader

On 400 real machines, planning stalled for up to 3.3 s after a voter was destroyed. Every plan waited
for a linearizable read, which needs a leader: an election, then up to three coordinators in turn whose
1 s read had been sent to the dead one, then a barrier's fsync. A shorter election timeout would only
shrink that, and would cause elections on loaded 1-core voters.

A plan needs less than etcd's latest revision. It needs every acknowledged event, and every event that
an earlier plan showed. Chunk locations may lag, as long as a copy is not deleted before its successor
is visible.

| Option | Verdict |
|---|---|
| Read leases | No round trip, but a paused VM's clock stops, and the lease outlives its grant. Not built. |
| The last log index of 4 etcd members | etcd's status gives only the commit index. Not built. |
| Announce an event to 4 coordinators before its commit | A coordinator that restarts between the two forgets it, and its reload precedes the commit. Not built. |
| Acknowledge once 4 caches have the revision; a plan waits for the newest of 4 caches | Commit 603c919. Correct, but a plan also waited for every stripe record that a faster peer had seen. |
| **Acknowledge once 4 coordinators *require* the revision; a plan waits for the highest that 4 require** | Chosen: a quorum register whose value is a revision. |

A reader whose cache has an event that it does not know to be confirmed writes it back first, so no
later reader misses it. Besides events, a deletion of chunks and a fresh `status` confirm their
revision. Each coordinator also confirms its revision of a second ago, ten times a second. That stops a
coordinator whose etcd member is stuck, and tells one that is cut off before a client asks.

Three things could break the intersection of majorities:

- **A restart forgets the required revision.** Only committed revisions are required, so a linearizable
  read after the restart covers it. A coordinator votes only after that read.
- **The voters change.** Votes carry an ID of the membership, and a coordinator votes for a new one only
  after another linearizable read. The majorities of two consecutive memberships intersect. The
  replacer makes the next change only once a majority has adopted the present one, so no older
  membership can still form a majority.
- **A start without a quorum may change the history.** Its ID is part of the membership's ID.

While voters refuse, as during those changes or a 25 s load, a plan falls back to etcd's linearizable
read, which has every confirmed revision too. When a majority is *silent*, the coordinator is probably
the one that is cut off, and it fails at once instead.

`bench/catalog_stall.py`, the longest request; two rounds each on a machine with a load of 50 to 80, and
one on an idle machine. A healthy request takes 0.02 s there.

| 3 voters, the leader among them | Before | After | After, idle |
|---|---|---|---|
| Killed | 0.60, 0.61 s | 0.09, 0.06 s | 0.03 s |
| Paused | 0.64, 0.68 s | 0.20, 0.35 s | 0.18 s |

Losing the leader now costs the same as losing followers. What remained was the client's wait for a
silent coordinator, 150 ms in these runs.

## Overloaded voters at 1,000 nodes

`bench/catalog_overload.py` runs 30 ingests at once on 1,000 nodes with `max_transfers=400`. With a core
per voter it did not fail here: loopback is cheaper than the real machines' tunnels. With the 7 voters on
2 cores it reproduced the real run, down to 3 failed ingests. Profiles and logs showed:

| Cause | Evidence | Change |
|---|---|---|
| Heartbeats | The server's I/O threads took 47% of each coordinator's CPU time, 1,000 calls a second | A node sends each heartbeat to one voter in turn, which relays batches 4 times a second |
| The maintenance leader was replaced 5 times in 90 s | Its probe included an etcd read, and each successor opened 1,000 TLS connections | The leader checks etcd by itself, and answers probes from memory |
| Up to 424 jobs wrote to etcd at once | Each timeout closed a connection, and only 16 were kept | 6 writes at a time; 64 connections kept |
| A round every 2 ms copied 1,000 nodes | `list_nodes` and its allocations | A pause of 4 times the round's duration |

Wrong guesses: the watch and the inventory polls did not show in the profile. The changes were not
measured one by one.

| 7 voters on 2 cores | Failed ingests | Total | Catalog reads: p50, p99, max | CPU s per coordinator |
|---|---|---|---|---|
| Before (load 90 to 130) | 3 of 30 | 94 s | 0.93, 27, 30 s; 2 failed | 15 to 21 |
| Commit 603c919, without the probe change (load 110) | 0 | 31 s | 0.13, 2.1, 2.2 s | 4.0 to 6.6 |
| With it, idle machine | 0 | 26 s | 0.08, 1.4, 2.0 s | 2.9 to 5.7 |
| Plans wait only for required revisions, idle machine | 0 | 28 s | 0.05, 0.31, 0.35 s | 3.3 to 5.0 |

Each row is one run. With a core per voter the total was 10 s on the idle machine, and 21 s before these
changes on the loaded one.

The largest cost that remains is a commit's survey of the records on all nodes, and the 1,000 handshakes
of a coordinator's first one.

## Planning speed, second pass

The target includes the client's parsing. A gene across all samples, 4 clients in a closed loop, on an
idle 32-core machine; p99 until parsed, one run per row:

| Version | Manifests cached | With manifests |
|---|---|---|
| Votes instead of an etcd read, contigs serialized once, batches parsed in parallel; one shared connection | 25.8 ms | 21.9 ms |
| A connection per client, as users have; two runs | 22.7, 23.3 ms | 26.4, 33.0 ms |
| mimalloc keeps freed memory (`MIMALLOC_ALLOW_DECOMMIT=0`) | **17.4 ms** | **19.3 ms** |

The planner's CPU time is 1.3 ms and the median latency 9 to 12 ms, so the rest is copies, TLS, 100,000
allocations in the client and thread wake-ups. Wrong guess: that etcd's read or the serial parse made the
tail. Page faults and `madvise` took 14% of the profile, and they stall all threads of a process. The
coordinator now keeps freed memory, as `fidelis view` does. The benchmark process, which holds both sides,
ended at 2.3 GB instead of 1.7 GB. The margin is thin; a columnar plan without per-slot messages would be
the next step.

The first plan that names a sample after an event takes 0.2 to 0.4 s, to build the sample table.
