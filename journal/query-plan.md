# The query plan

**Problem.** A design review of 94cd9eca found that a scan opens, inspects and reopens itself, that each operator has its own
driver, that four mechanisms check a snapshot, and that memory is a model fitted to bug reports. Sparse chunks would add a case
to each. The steps below must change no answer and cost no speed. The last section lists what is not built.

## Built: one operator table and one task stream

| Part | Replaces |
|---|---|
| `operators/tile_operator.h`: a table of `plan_ranges`, `run_task`, `split_task` and two properties | The tests for single operators in 4 files |
| `query/exec/tile_task_stream.h`: bounded pending bytes; merges in order within a partition, and in parallel across partitions | Two loops in `NodeCounter`, and one each in `CallFetcher` and `UsageReader` |
| `executor/task_read.h`: `prepare_task` and `start_task_read` | The copies in `TaskExecutor` and `CarrierSearch` |
| `executor/batch_description.h` | A contig list per batch ([M34](bugs/M34-contig-lists-exceed-limit.md)) |

These options were rejected from reading the code, without a measurement:

- **`merge_results` in the table.** The accumulators have unrelated types, and Cells has two. Each task passes its merge function
  to the stream instead, which needs no cast.
- **`CarrierSearch` on the stream.** It runs on a scan's control thread, which must not block, and its prefetches must not be
  hedged. A `TaskExecutor` would add a thread and hedge every task. It can move once it is a probe.
- **One partition per tile for Calls.** All results would be decompressed before any site group is joined and releases its own.

At its limit, `NodeCounter` waited for all tasks. The stream leaves up to half of them in flight.

Client CPU time in ms, in three alternating rounds: 6 realistic batches of 512 samples and 19,600 sites, 32 samples per tile,
8 machines on 3 cores of an overloaded host. All outputs were equal. Node CPU time was not measured, and elapsed times were too
noisy to compare.

| Query | Before | Table and stream | Also shared contigs |
|---|---|---|---|
| `count` | 301, 322, 303 | 282, 309, 285 | 282, 302, 312 |
| `count --min-gq 20 --min-dp 10` | 323, 348, 305 | 329, 334, 337 | 289, 264, 352 |
| `count --carriers --max-af 0.01` at 64M | 1,141, 1,111, 1,207 | 1,033, 1,042, 1,089 | 1,111, 1,168, 1,120 |
| `calls --max-af 0.01` | 465, 434, 438 | 433, 468, 479 | 447, 486, 503 |
| The same, repeated in the opposite order | 475, 489, 550 | | 522, 451, 515 |
| `view --non-reference` of one sample | 74, 63, 50 | 44, 65, 45 | 44, 51, 46 |
| `view -h` | 42, 43, 38 | 43, 39, 45 | 37, 63, 46 |

`calls` took 7% more in one series and 2% less in the other, so these runs cannot show a change below about 10%.

## Built: one snapshot token

`SnapshotToken` (`executor/snapshot_token.h`) lists what a result depends on, and `coordinator/planning/snapshot_check.cc` is the
only code that compares it with the catalog. It lists dependencies and not versions: under equality of versions, any withdrawal
would fail every query of its batch. A further plan sends the token in `PlanScanRequest`.

| Use | Depends on | Replaces |
|---|---|---|
| A running scan, and its span probes | Samples, spans and INFO keys | `SnapshotGuard` |
| A probe of an earlier version's batch | The batch, or its samples | `open_dependent_scan` |
| A recount | The batch's withdrawn sample count | A comparison of two plans |
| A shard | The freeze's content digest | A second coordinator call after the plan |
| A dataset's chunk | Samples, spans, its own INFO keys, and the known ploidies of its contigs | `PinnedSnapshot`, compared in the client |

- A failed token is a permanent conflict, and the others are retried. They have one error code, so after a conflict the client
  checks the token alone. A code of its own would save that call, but only on the path of an error.
- One translation of `kNotFound` into `kConflict` remains. Long sample lists are resolved before the plan, and a contig can
  disappear with an unselected batch.

## Built: the scan plan

`plan_matrix_scan` fills a `ScanPlan` in this order: snapshot, region context, unused fields, profiles. The scan is created once, and
holds the plan as a constant. Before, a query with context created up to three scans. `pack_genotypes` and `omit_cell_columns`
remain setters: the consumer chooses them from its own plan, and they change no read.

The region context used to be a scan of the edges, after which the main scan searched the same site pages again. Now the planner runs
the main scan's search (`exec/located_sites.h`), examines its result, and passes the pages on. Rejected without a measurement:

- **Wider regions instead of a probe.** A lookup would read the cells of 400 more bases, and a long deletion would still need one.
- **Starting the whole scan beside the probe.** It would read cells before the memory check, and for scans that never run.

8 realistic batches of 128 samples and 14,400 sites, 7 machines on 4 cores of an overloaded host, a new client per query. Outputs
were equal. CPU times are the client's medians in three alternating rounds. Round trips are counted from the code, since the host
cannot delay packets; each query has one plan.

| Query | Node tasks | Node requests | Sequential round trips | CPU ms before | CPU ms after |
|---|---|---|---|---|---|
| `view` of a SNP | 18 → 10 | 12 → 8 | 4 → 3 | 42, 55, 51 | 44, 49, 47 |
| `view` of a deletion's first base | 30 → 30 | 24 → 25 | 4 → 4 | 52, 50, 48 | 48, 43, 48 |
| `view -Ou` of a gene | 16 → 8 | 33 → 28 | 4 → 4 | 129, 147, 113 | 123, 105, 114 |
| The same as text, single runs | | | | 541, 309, 313 | 499, 346, 264 |
| `count` of a gene | | | 4 → 3 | 71, 84, 78 | 77, 84, 71 |

A dense gene keeps its count, because its tile indexes now have a round trip of their own. Where an allele reaches outside the
regions, the first search is wasted with all its columns: the deletion read 4,860 bytes of sites in place of 3,046.

`SpanProbe` is the one probe that runs during the scan ([D70](bugs/D70-long-deletion-fails-frequency-filter.md)).

## Remaining steps

The interfaces are proposals.

### C. MemoryPool

```cpp
struct StageDemand { std::string_view name; uint64_t min_bytes; uint64_t useful_bytes; };
class MemoryPool {
  ByteBudget& add_stage(StageDemand demand);
  Status divide_limit();  // kInvalidArgument names the sum of the minimums, and the largest.
};
```

Not built. [M32](bugs/M32-uneven-site-sizes-exceed-limit.md), [M33](bugs/M33-compressed-view-exceeds-low-limit.md) and the C++ API's
headers were fixed within the fitted model, by adding their bytes to the least limit. Convert one stage per commit at its present share:
the pipeline, `TileTaskStream`, the consumers and the compressor. Each needs a measured minimum per sample before the model can go.
`CallFetcher` and `UsageReader` give their streams no limit today, since their callers bound the results.

### D. SiteRedaction

`compute_site_redaction(batch, site_group_index, site_indexes)` returns spans, unused FORMAT keys and counts from Usage and Counts
tasks, and `apply_site_redaction(redaction, SiteBlock&)` is pure. Scans call both per block, and the erasure per page, in place of
`FieldUsage`. First add a test that both of today's forms give equal pages. One nested client then serves all tasks. It still needs
its own threads, because all of the scan's may be waiting.

### S58 and sparse chunks

- **S58.** `SiteRedaction` gains the alleles without a remaining carrier, from the same Counts tasks on tiles, never from a derived
  chunk alone. It removes rows, so it runs before the merge, as `shorten_spans` does, and the token must depend on it.
- **Sparse chunks.** `BatchRead` chooses them per site group where the fields, mask and samples fit and no erasure is pending.
  `count_batches` and `fetch_calls` then add a page read to the stream in place of that group's tasks, since a `TaskFuture` is only a
  future of bytes. A failed read must submit the tasks instead of ending the stream.
