# S44: The manifest keeps a withdrawn sample's FORMAT/LEN as a site chunk's greatest end

Status: fixed.

- **Found by** a model that compared the promises with those of 727122b. It is the remainder of [S15](S15-span-keeps-withdrawn-length.md).
- **How it showed.** After a complete erasure, a reader who requested the manifest computed the erased LEN 4321 from
  `SiteSpan.max_end`: at most one value for each span of a site chunk, without the sample's name. The slots of a region's plan,
  the region in a failed scan's message, and the nodes' commit records of the batch and of each part depended on it too.
- **Cause.** Plans need a bound of each chunk's ends, and used the exact one. No erasure rewrites a manifest.
- **Fix.** In a batch that defines FORMAT/LEN, `round_max_ends()` rounds `max_end - last_position` up to a power of two of at least
  65,536. A part's writer rounds its description, and the coordinator rounds a manifest before it stores it, and again when it
  loads it, which covers earlier stores. The bound only grows, and the site chunk's pages decide which records a region has.
  The formats are the same. Stripe records, the recovery and the content digest do not use `max_end`.
- **Second fix.** The rounded bound still gave a block of over 65,536 bases within a factor of 2, and an earlier version's exact ends stayed on the disks. A withdrawal now makes the
  bounds unlimited, maintenance replaces the manifest and the part descriptions in etcd and in the records, and after the erasure it measures new bounds
  ([the format](../../docs/internals/format/manifest.md#rounded-ends)). `status` and `wait` include these steps.

  | Choice | Why |
  |---|---|
  | The replacement has no bounds, and the measured ones are only in etcd | A recovery may lose the withdrawal and find the former chunks. Tight bounds in a record would then hide rows |
  | It keeps the original's digest as its name | Events, stripe origins, the merge and W167 all compare that digest, and no event changes |
  | Each node computes it from its own copy | The record is replaced atomically, so every copy is complete at all times |
  | Renewed grants and deferred slots use unlimited bounds | A plan from before the measurement has more site groups than a later one |

  Its cost: from a withdrawal until the measurement, and after a recovery, restripe or restore, a region of such a batch searches all earlier site chunks of its contig. The leader reads each of
  the batch's site chunks once, and the voters defragment. A backup's manifest has no bounds. None of this was timed. The original's digest stays, and etcd's write-ahead log is
  [S84](S84-erased-batch-keeps-names-on-disks.md)'s remainder.
- **Third fix.** Until the erasure, a modified client got each record's stored span, which is its greatest LEN. Such a site chunk's grant now allows only tasks, which
  return a constant in place of every span: an unlimited one for a query, and 1 for an ingest or an erasure, which select by POS. The client computes the spans
  from the remaining samples as it decodes each site page. A first attempt computed them per block, after `RowQueue` had kept each row as context until its
  unlimited end: `view` of 2,000 blocks took 1.56 s of CPU time instead of 0.26 s, and one of 20,000 was stopped after more than 100 s.

  Its cost: until the erasure, a region of such a batch reads the selected cells, and every remaining sample's LEN, of all earlier records of its contig. Any bound that
  depended on the stored spans would reveal them. `Grant` and `SitesOperator` gain fields.
- **Options** that were examined in the code and not built:

  | Option | Why not |
  |---|---|
  | Round up to the start of a later site chunk | The next chunk starts a few bases after the last record, so the bound would show whether an ordinary block crosses that start. A part's writer does not know the other parts' chunks |
  | Round up to a multiple of a constant | It shows the same for a chunk that ends just before a multiple |
  | An unlimited bound, always or for long blocks | Regions would be planned and granted such chunks from their whole contig, for good. For long blocks alone, it still shows that there was one |
  | Let nodes shorten the spans until the erasure | The other samples' tiles are on other nodes |

- **Tests.** `test_manifest_loses_withdrawn_length` and `test_commit_records_lose_withdrawn_length`, also with `--parts`,
  fail without the fix. `PlanningTest.ExactStoredBlockEndIsRoundedInPlansAndManifestParts` covers an earlier manifest.
  `test_site_tasks_hide_withdrawn_length_before_erasure` compares the tasks of two batches that differ only in a withdrawn LEN.
  In one comparison, 4 queries of each of 111 regions, with blocks of up to 3,000,000 bases, gave the same output with and without
  the fix: before a withdrawal, before its erasure and after it.
- **Cost.** In such a batch, with or without a withdrawal, a region also plans, is granted and searches the site groups that end up
  to 65,536 bases before it, or up to twice as far as their longest record reaches. For 100 samples and 60,000 records in 10 site
  groups, in 3 alternating runs on a loaded machine, the mean of 100 `view` commands of 1,000 bases was:

  | The records cover | Before | After |
  |---|---|---|
  | 120,000 bases | 37, 38 and 42 ms | 37, 40 and 43 ms |
  | 6,000,000 bases | 38, 33 and 33 ms | 35, 40 and 41 ms |

**Regression tests.**

- `tests/cluster/test_withdrawn_lengths.py::test_commit_records_lose_withdrawn_length`
- `tests/cluster/test_withdrawn_lengths.py::test_manifest_loses_withdrawn_length`
- `tests/cluster/test_withdrawn_lengths.py::test_nodes_hide_withdrawn_length_before_erasure`
- `tests/cluster/test_withdrawn_lengths.py::test_site_tasks_hide_withdrawn_length_before_erasure`
- `tests/cluster/test_erased_block_ends.py::test_bounds_follow_the_remaining_samples`
- `tests/cluster/test_erased_block_ends.py::test_recovery_without_the_withdrawal_finds_long_blocks`
- `tests/cluster/test_erased_block_ends.py::test_merge_renames_a_batch_with_a_replaced_manifest`
- `tests/cluster/test_erased_block_ends.py::test_scan_outlasts_the_measurement`
