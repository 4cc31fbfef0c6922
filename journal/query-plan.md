# The query plan

**Problem.** A design review of 94cd9eca found that a scan opens, inspects and reopens itself, that each operator has its own
driver, that four mechanisms check a snapshot, and that memory is a model fitted to bug reports. Sparse chunks would add a case
to each. The steps below must change no answer and cost no speed. Only the first section is built.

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

## Remaining steps

Do step 0 alone. Then A to D can proceed in parallel, since they own different files. The interfaces are proposals.

| Step | Owns | Needs |
|---|---|---|
| 0. Directories | All of `query/`, in one commit of moves | |
| A. `SnapshotToken` | `snapshot_guard`, `dependent_scan.h`, the end of `row_index.cc`, `snapshot_check`, `python/native/dataset.cc` | 0 |
| B. `ScanPlan` | `matrix_scan`, `scan_client`, `scan`, the probes | 0. A passes its few edits of these files to B |
| C. `MemoryPool` | `scan_limits`, `memory_limit_check`, `scan_execution`, the consumers' windows | 0 |
| D. `SiteRedaction` | `field_redactor`, `usage_reader`, `info_recounter`, `node/field_usage`, `node/erasure_service` | 0 |
| E. D70 | A probe | B |
| F. S58 | A member of `SiteRedaction` | D |
| G. Sparse chunks | `codec/`, `maintenance/`; then `NodeCounter` and `CallFetcher` | B, only for reading them |

### 0. Directories

`plan/` takes `matrix_scan`, `scan_client` and the probes. `exec/` takes `scan`, `scan_execution` and `pipeline/`. `rows/` takes D's
files and the mergers, remaps and `derived_cells` of `view/`. `output/` takes the rest of `view/`, and `arrays/`, `count/` and `calls/`.
`NodeCounter` and `batch_query` go to `exec/`, because the recount uses them.

### A. SnapshotToken

| Today | Compares | Where |
|---|---|---|
| `SnapshotGuard` | Samples, spans and INFO keys | Coordinator, when a reply has a new withdrawal digest |
| `PinnedSnapshot` | Those, and ranges of known ploidy; spans only of batches whose indexed rows may have LEN | Client, against a new plan |
| `open_dependent_scan` | Attempt IDs only | Client, against a new plan |
| `plan_recount` | Attempt IDs and withdrawn sample counts | Client, against a new plan |
| `check_shard_digest` | The whole freeze, also unselected batches | A second call after the plan |

Their strictness differs on purpose: under plain equality of versions, any withdrawal would fail every query of its batch. So the
token lists dependencies:

```cpp
class SnapshotToken {  // An immutable proto::CheckSnapshotRequest.
  static SnapshotToken capture_snapshot(const ScanRequest&, const ScanSnapshot&);
  SnapshotToken narrow_token(const ScanRequest& part) const;  // For a probe or a dataset's chunk.
  std::string serialize_token() const;                        // Dask pickles this.
};
```

1. Send the token in `PlanScanRequest`, and check it at the plan's revision before any name is resolved. That replaces
   `open_dependent_scan`, the check of `plan_recount`, and each translation of `kNotFound` into `kConflict`.
2. Add the freeze's content digest, which saves each shard a call.
3. Add the ploidy ranges. `contig_order`, `key_versions`, `stored_ploidy_batch_names` and `stored_site_sizes` are inputs of a
   chunk's plan, and move to B.
4. `executor/` is below `query/`, so its directories keep only the message and the last checked digest.

### B. ScanPlan

```cpp
struct ScanPlan {
  ScanSelection selection;         // Regions with their context, site columns and INFO keys.
  ScanSnapshot snapshot;
  SnapshotToken token;
  std::vector<BatchRead> batches;  // Field IDs, and the kind of chunk.
  MatrixPlan matrix;
  BlockForm form;                  // In place of Scan's four mode setters.
  ScanStats probe_stats;
};
Result<std::shared_ptr<const ScanPlan>> plan_scan(ScanClient&, const ScanRequest&, const OutputNeeds&);
Result<std::unique_ptr<Scan>> open_scan(ScanClient&, std::shared_ptr<const ScanPlan>);
```

First separate `fetch_snapshot` from `open_scan`: `MatrixScanOpener` builds a `ScanExecution` only to read its snapshot. Then make
each probe a function from the snapshot to a value, in today's order: block spans; region context; local, substitute and locus
fields; length spans; profiles; structural starts. Only the region context may repeat the plan, since it can need more slots. A
probe runs a plan that has no probes. The three field probes can share one pass over the sites.

### C. MemoryPool

```cpp
struct StageDemand { std::string_view name; uint64_t min_bytes; uint64_t useful_bytes; };
class MemoryPool {
  ByteBudget& add_stage(StageDemand demand);
  Status divide_limit();  // kInvalidArgument names the sum of the minimums, and the largest.
};
```

Convert one stage per commit at its present share: the pipeline, `TileTaskStream`, the consumers, and the compressor (M33). Site
pages then reserve their decoded size (M32). Descriptions and sample names are a stage with equal bounds. Delete the fitted model
last. `CallFetcher` and `UsageReader` give their streams no limit today, since their callers bound the results.

### D. SiteRedaction

`compute_site_redaction(batch, site_group_index, site_indexes)` returns spans, unused FORMAT keys and counts from Usage and Counts
tasks, and `apply_site_redaction(redaction, SiteBlock&)` is pure. Scans call both per block, and the erasure per page, in place of
`FieldUsage`. First add a test that both of today's forms give equal pages. One nested client then serves all tasks. It still needs
its own threads, because all of the scan's may be waiting.

### E to G

- **D70.** `RegionContext::long_spans` lists the long alleles only at the edges of regions. A probe must list all that a batch
  lacks, and their evidence over the whole span. `count_spanning_task` already counts evidence from several site groups.
- **S58.** `SiteRedaction` gains the alleles without a remaining carrier, from the same Counts tasks on tiles, never from a derived
  chunk alone. It removes rows, so it runs before the merge, as `shorten_spans` does, and the token must depend on it.
- **Sparse chunks.** `BatchRead` chooses them per site group where the fields, mask and samples fit and no erasure is pending.
  `count_batches` and `fetch_calls` then add a page read to the stream in place of that group's tasks, since a `TaskFuture` is only a
  future of bytes. A failed read must submit the tasks instead of ending the stream.
