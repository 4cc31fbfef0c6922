# Replacing a batch's stripes

## The problem

A batch kept the stripes of its ingest. A cluster that grew from 7 to 24 machines went on storing 4.96 times one layout, and after drains an erasure could lack machines
([S39](bugs/S39-erasure-without-spare-machine.md)). The design is in [the manual](../docs/internals/restripe.md).

## Decisions

| Question | Choice | Rejected, and why |
|---|---|---|
| The batch's identity | The same attempt gets further stripes | A new attempt that takes the old one's commit sequence: running scans would fail as after a withdrawal, freezes exclude attempt IDs, and the merge of histories reads the removal as a withdrawal of that content |
| Where the new geometry is | Three fields of the batch's record | A new manifest, which was the plan: ploidies, origin IDs, commit records and the clients' caches are all keyed by its digest. So this does not end [S44](bugs/S44-manifest-keeps-withdrawn-length.md) |
| The unit of a commit | A batch, which needs space for both sets | A few stripes at a time: an event for each, and a record that lists them all |
| When to commit | After the second layout | At once, as an ingest does: the margin would fall from 4 to 3, and `--layout position` would fail |
| Who copies | The client, with the ingest's `StripeWriter` | The nodes, which would scale with the cluster. It needs a second implementation of placement retries, drains and repeated requests |
| A withdrawal meanwhile | Cancels the restripe | Erasing both sets: the client may hold a chunk that it read earlier, and the commit could no longer compare digests |
| Chunks that await an erasure | Only a server's certificate reads them | An admin's grant for them, which would return withdrawn cells to a user |
| Running scans | Each read finds its slot by its groups | Keeping the former stripes for some time: a scan may pause for any time. Planning again: every operator holds slots |
| The start | An event | A plain key: after a recovery, the indexes would be issued again while their chunks are on the disks |

## Two hazards in the deletion

Both were found by reading the code, before the first run. Maintenance deleted every chunk past a committed batch's last stripe, and cached its check of the record.

- A leader whose snapshot preceded the begin would have deleted the new chunks. It now reads the catalog again between marking and deleting.
- A catalog that lacks the commit, such as an old copy of etcd while the records' machines are down, would have deleted the new stripes after the former ones were gone.
  It now deletes nothing of a batch that it cannot read.

## Results

One run each, for 2,000 samples and 20,000 sites (78 MB in one layout) on a local cluster that grew from 7 to 24 machines:

| Batch | Data slots | Stored bytes over one layout | Over the BCF | Margin | Rack margin |
|---|---|---|---|---|---|
| Default | 1, then 17 | 5.02, then 2.20 | 1.73, then 0.76 | 4, then 4 | |
| `--position-fields GT`, 7 racks | 1, then 15 | 4.09, then 1.33 | 1.41, then 0.46 | 3, then 3 | 3, then 1 |

The first ratio is 2.202, against a target of 2.2; sparse chunks are 0.07 of it. The rack margin falls to what an ingest gives, since a stripe of 18 slots in 7 racks cannot survive two.

A random schedule alternated the width of one batch on 12 machines for 400 s, in over 50 rounds. During each restripe it killed or paused up to 3 machines, killed the client, withdrew a sample,
started a second restripe or a backup, or deleted etcd; or it restored an old copy of etcd afterwards. Of 240 concurrent scans, half of them paused for up to 4 s, none was wrong.
One failed: a forced `--layout position` directly after an erasure, whose position-major chunks are built afterwards.

The first cluster test compared the margin directly after the commit, and saw 3 in place of 4 in one of 8 runs. The cause is the rebalancing that follows growth: in 10 further runs
the margin was 4 after every commit, and in 2 it was then 3 for a few moves, with no chunk missing. A primary may move beside a secondary, which then moves away; 15 seeds of the simulator did not show that.
The test now compares it once the cluster has settled, and `RestripeChecks` covers the condition of the commit.

## Limits

- No cluster test has a forked catalog with a restripe, or reaches either check of the deletion. `RestripeMerge` covers the merge of the records.
- All bytes pass through one client, and its speed was not measured at scale. Several batches can be restriped at once from several hosts.
- A killed restripe starts its batch again.
- Sparse chunks are built after the commit, so the queries that use them read tiles until then.

## Independent check

A second model restriped batches of about 34 kB: three written by the release (one in parts, one with `--position-fields`) and a new one, with a freeze and
withdrawals, after growth from 7 machines to 24 in 8 racks. It killed the command at four times, and ran two at once beside a backup; one of those was cancelled.
It then destroyed a rack, restored a backup from before a withdrawal, restored three deleted stripes with `--damaged-only`, recovered the catalog, and restored to a new
cluster. A second cluster shrank from 24 machines to 7, with a restripe at 15, 12, 9 and 7, since a drain is refused below the widest stripe. A third restriped a
batch with a pending erasure through `--node-config`, and the erasure then completed. `view` and `count` gave the same lines after each step, and no withdrawn sample
returned. With all machines live the margin stayed at 3 in the first two clusters, and at 4 in the third. The chunks' bytes were not searched for withdrawn cells.
As documented, `--layout position` failed while its chunk was lost, and `--damaged-only` refused chunks that an erasure had rewritten since the backup.
