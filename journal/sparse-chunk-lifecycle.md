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

## Measurements

One realistic batch of 20,000 samples and 11,778 sites, on 24 nodes that share 4 busy cores; one run each.

| | Before | With sparse chunks | And `--position-fields GT` |
|---|---|---|---|
| Sparse chunks; both counts chunks | | 20.4 MB; 0.25 MB | The same |
| Payload ÷ one layout | 2.12 | 2.16 | 1.24 |
| Payload ÷ BCF; data directories ÷ BCF | 0.88; 0.885 | 0.89; 0.903 | 0.51; 0.521 |
| Node CPU from the commit until `wait` returns | 10.5 s | 20.5 s | 15.5 s |

The parts that crossed the network had 24 MB, for 487 MB of tiles. The counts are far smaller than was feared: 7 copies would add only 0.13% of a layout.
So storage is no argument for the separate pass, and summing the counts of stored sparse chunks is the next step if the builds' CPU time or an erasure's reads matter.

`fidelis-planning --plans 400` at 1.53 PB, for a gene of all samples:

| | Plan | Planner CPU for a reader: p50; p99 | Runs |
|---|---|---|---|
| Before | 1.11 MB | 13.2 to 15.4 ms; 16.2 to 18.1 ms | 3, alternating with the next |
| With sparse slots | 1.15 MB | 13.6 to 16.1 ms; 17.6 to 20.5 ms | 3 |
| Without a binary search for each sample group | 1.15 MB | 2.2 ms; 4.7 ms | 1 |

The coordinator's cache (1.08 to 1.14 GB) and etcd's file (1.38 GB) did not change measurably. With 4 clients on the coordinator's 4 shared cores, the
elapsed p99 was 29 to 38 ms in all variants, and 217 ms in one run with sparse slots beside a test suite. So these runs do not show the target of 20 ms.

## Tested by another model

About 1,500 random `count`, `calls`, PGEN and GT queries had the answers of a forced layout, and each `count` the AC and AN of `view --split-alleles`.
The 9 generated batches had 40 to 2,100 samples, up to 255 alleles, overlapping indels, half calls, blocks, LEN, LGT, RGQ, chrX and chrY. They ran healthy,
with a pending and a finished erasure, with 3 machines down, and with flipped bits or the bytes from before the erasure in the chunk files.
32 PGEN files equalled plink2's import of the same query's VCF, 34 queries gave the same records in every compression, and 4.3 million cells of
`scan_batches()` equalled the input. No answer was wrong.
Later, about 1,800 `calls` queries that could read carrier sections had the answers of the sample-major layout: healthy, before an erasure, and with 3 machines down.
`test_random_faults` and `test_repeated_recoveries` passed with seed 5 and batches of 130 samples.
