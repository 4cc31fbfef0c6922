# Deletion needs evidence from the nodes

## Problem

In 0.1.0 the maintenance leader deleted whatever its own catalog snapshot named.

1. One flipped bit in a voter's etcd database hid the last commit from that voter. It expired the
   "unfinished" ingest, and as the leader deleted the acknowledged batch.
2. After a recovery during an erasure, the record named a version without parity, and had tombstones
   for the complete one. One more disk loss lost the stripe.

Verifying voters removes the first cause. This rule is meant to hold when that check has a bug.

## Options

None was timed; they were compared by the schedules that lose data.

| Option | Outcome |
|---|---|
| Look for a commit record once, then delete | Rejected. With two diverged catalogs, the commit can be written and acknowledged between the look and the deletion |
| Nodes with an abort refuse the commit record | Rejected. An abort that fails half way would block the top-up of a valid commit |
| The abort writes and then reads, and so does the commit | Chosen. It costs each commit one more call to the live nodes. If the two overlap, both can fail: the batch is then unacknowledged, and has to be withdrawn and ingested again |
| Let nodes interpret batch states | Rejected for comparing the digest of the whole batch record with the events. That also covers withdrawn samples and erased INFO keys, and any event protects an uncommitted attempt, however long it stays open |
| Trust the leader's inventories for a surplus copy | Rejected. They may be old, and have no digests |
| Read the whole stripe before each deletion | Rejected. A moved chunk would cost 20 chunk reads at k = 17. Trailers cost one page each; damage in other pages is left to the scrub |
| Check the stripe, then delete | Not enough. Two leaders can each check the copy that the other then deletes |
| Mark, check and unmark, delete only what is still marked | Chosen. It needs no lease or clock, and also refuses a tombstone for a recorded chunk |

Two deletion paths were not obvious. An erasure destroys cells without any tombstone being wrong, so
it needs the withdrawal's record before it rewrites. And a starting node deleted the files that its
tombstone log covered, so another node's log could delete live chunks; the log now only refuses writes.

## The flipped bit, without the voter check

7 machines, two batches of 10 chunk files each, `ingest_timeout_seconds=5`. Stop a voter that is not
the maintenance leader, flip the top bit of the last commit's revision key in `etcd/member/snap/db`, and
start it. Once it has aborted the batch, pause the other coordinators until it is the leader. One run each:

| Build | Chunk files | Scan of the last batch |
|---|---|---|
| 0.1.0 | 20 to 10 | Fails |
| 5bed5c3, which has no voter check, with this rule | 20 to 20 | Succeeds |

A first try damaged the leader itself, and 0.1.0 deleted nothing: its audit noticed the old catalog
before the ingest expired. The loss needs the expiry first and the election second.

## The upgrade fixture

etcd's data contains its members' addresses, so the stored cluster has fixed ports, under a file lock.
Its certificates last two years, so the test signs them again with new dates and nothing else changed.
