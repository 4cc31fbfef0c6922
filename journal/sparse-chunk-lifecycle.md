# The life cycle of sparse chunks

`calls` and `count` decoded every cell to return 2% of them, or a tally. Sparse chunks and counts chunks hold those results. Each is
derived from 17 or more tiles, which lie in different stripes, whereas every maintenance mechanism works on one stripe.
This entry covers all but their bytes.

## Where the catalog records them

Only the third option was built.

| Option | For | Against |
|---|---|---|
| A key for each chunk | Independent jobs | Generations, tombstones, the snapshot, inventories, the deletion of batches and recovery all need a second kind of record |
| All of a site group in the stripe of its site chunk | One record has the whole group | Ingest groups site chunks by size, so one stripe would have 119 chunks at 20,000 samples, and one job at a time |
| **In the stripe of its first tile; the counts in that of the site chunk** | All those mechanisms apply unchanged. A node stores, scrubs, caches and deletes the file like any other | A build occupies its stripe's only job |

A stripe's erasure visits every withdrawal of its batch, even one that touches none of its tiles. So it can remove the stale sparse
slots in its own compare-and-swap, and staleness needs no dependency between stripes. The planner also compares the tiles' versions.

Because a build takes the stripe's job for up to minutes, a due repair or erasure cancels it. Its failures have their own backoff and
exclusions; the shared ones would have delayed the stripe's next repair by up to 12.8 s, and moved repairs away from a target whose
source had failed. Stripes that wait only for the builds' limits leave the queue, of which a round inspects only 64 limited stripes.

## Versions and erasure

A position-major chunk is rebuilt to its recorded digest. For sparse chunks that would turn any change of an encoder into a repair
that fails forever, so each build has a new version. Every other version of a chunk counts as a replaced copy, though, so a rebuild beside
a dead machine would have made a finished erasure pending. `first_version` separates the versions of the same tiles from older ones.

A build that began before a withdrawal is stopped in three ways. The target creates its unfinished file before it receives a part, so inventories list the build.
That file's tombstone has the build's generation, so the node refuses the result. And the node compares its own count of withdrawals before it stores.

Two mistakes were found by reading the code after the cluster tests had passed:

- The unfinished file of a first build had no sparse slot, so it counted as replaced. Each new batch would have made `is_complete` false for a while.
  A job now records the slot with its generation (`RunningBuildOfCurrentTilesKeepsNoErasurePending`).
- A spilled tile is read back without a checksum, since a transposition compares its cell digest. A part has no such check, so a flipped
  bit in the temporary file would have given wrong counts under valid checksums. The spilled tile now has a CRC per 4 KiB.

## Building

Sparse chunks and counts chunks are built in separate passes, so a new batch's tiles are read three times, with the transposition.
The alternative, not built, keeps counts in each sparse chunk and sums those. It decodes each tile once, and after a withdrawal
reads a fifth of a 20,000-sample batch instead of all. It stores the counts 7 times instead of 2, makes one chunk wait for five others, and needs the direct
path anyway for batches with GT alone.

A tile without either layout is not decoded from parity: its repair is due within 10 s, and the build waits for it.
A node keeps no part between requests, so an erasure has nothing to find there. A part above the 32 MiB of one response is
therefore encoded once per response; at full size, a part is estimated at 12 MB.

Ingest does not write them: it needs the committed manifest, and no acknowledgment may wait. This was not measured.
Position-major chunks are built while an ingest runs, so sparse chunks precede only those that remain at the commit.

Rebalancing does not move them. They count in each disk's bytes, so disks stay even, but a new machine gets only those of later batches and repairs.
