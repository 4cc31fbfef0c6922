# Epochs and content checks

## Problem

Six reproduced faults had two causes: one copy was trusted, and histories were compared by number. A
flipped bit in a revision key gave a voter an old catalog that was consistent in itself. Two histories
of equal length passed for one. A damaged or old membership file with a greater epoch stopped the
cluster, and a paused quorum outlived its recovery. [The protocol](../docs/internals/catalog-protocol.md) is the
result. The rejected options were judged by reasoning, and none was built or measured.

## Options

| Question | Chosen | Rejected, and why |
|---|---|---|
| A returning voter's database | Compare a digest of the cache with 3 other voters', after linearizable reads | Always copy it: 1.4 GB per reboot at full scale, and no help for the 4 members of a cold start or for damage while running. etcd's `HashKV`: it scans the database, and an old prefix has the same hash at its own revision |
| Damage while running | Digests in the votes that already run ten times a second | A periodic voter check: it keeps every member's linearizable reads going when idle |
| Where a recovery writes | Always an empty etcd cluster of a new epoch | In place, as before: old disks of the same cluster stay valid members, and recovery needs a second path that mixes etcd's keys with the records. The cost is that the pause flag is always lost |
| When the epoch reaches the nodes | Before its etcd cluster starts | With the restore: a lost attempt could return on an old disk with a greater random half |
| Fencing reads | A lease of 3 s from the nodes | Asking 4 nodes in every round needs no clock, but puts busy nodes into each plan, and the first 4 to answer may be the 4 that were paused. Asking all but 3 of the 28 coordinators fails once standbys are down. An epoch in each chunk read would not cover `samples` |
| Two histories | Keep one, and append the other's events | Renumbering both changes every freeze. Keeping records outside the chain leaves manifests that nothing tops up |
| A record that the catalog lacks | Always stop | Ignoring one with few copies: an acknowledged record can be down to one copy |

## What the simulation found

Both of its first failures were in the simulation itself.

- An epoch of 4 voters, 2 of them with equal damage, never recovered. The product starts a new epoch
  on that verdict, and the model lacked the step.
- The checker demanded a change whose last record had been lost between the refusal and the restore.

With 50 steps and one reader at a time, 100,000 schedules did not notice a recovery that skips its wait
for the leases. The schedules now have 80 steps, read on 4 machines, and pause voters more often.
