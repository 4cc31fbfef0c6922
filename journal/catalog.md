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
