# One mechanism for each job

Release 0.1.0 had five implementations of ordered parallel work, five forms of cancellation, a byte counter per stage, three
protocols in the scan's input, and no checked locking.

| Job | Mechanism | Users | Replaced |
|---|---|---|---|
| Ordered parallel work | `OrderedStage` | A scan's blocks, BGZF input, site pages of an ingest; through `TaskWindow`: `count`, `calls`, input reads and decoding, tiles, parity, stripes, the generator | `ResultQueue`, `start_task()` and four queues of futures |
| A parallel loop | `SharedJobs` | `ThreadPool::run_parallel()`, slabs, staged tiles | The pool's own copy of the loop |
| Cancellation | `std::stop_token` | RPC calls on both sides, relays, scans, counts, ingests, transfers, periodic tasks, the heartbeat and supervisor threads, Python's iterators | `CancelFunction`, the internal `cancel_scan()` and `cancel_ingest()`, three stop flags |
| A byte budget | `ByteBudget` | Prefetch, output blocks, parity sources, task inputs, spill memory, ingest transfers; with one unit per item, stripe and catalog writes | `MemoryBudget` and five counters |
| Composition | `SiteStream` | `TileStream`, `GroupStream`, `BatchStream`; `BatchPrefetcher` has the flow control | Three protocols |
| Locking | `Mutex`, `FIDELIS_GUARDED_BY` | Every mutex; `test_source_layout.py` refuses `std::mutex` | Comments |
| Public API | `include/fidelis/` | The codec takes its value types from `data_types.h` | Second definitions of six types, and their conversions |
| Test seam | `Transport` and `TimeSource` | The executor's simulation; the node registry | |
| Tuning | `executor/tuning.h`, `query/exec/pipeline/tuning.h` | The read path | Constants at the top of each file |
| Repeated writes | `RequestLog` ([request IDs](request-ids.md)) | Every write method of a coordinator | |
| Format versions | `model/format_version.h` | Catalog, chunk file, data directory, manifest | |

## Options

| Question | Option | Result |
|---|---|---|
| Ordered stage | `TaskWindow` for scans too | Rejected [earlier](dense-gene.md): it submits and consumes on one thread |
| | The scan's queue as the base, and `TaskWindow` on it | Chosen. A task's error arrives in order, so an ingest reports the first error of its file; a scan also fails the stage at once |
| Stream protocol | Counts of sites, with a cursor in each stream | Rejected: slabs that share their input skip the tiles, whose cursors would cost a step per tile and slab |
| | Ranks, and a step that releases a window | Chosen |
| Stop token of a call | A `std::stop_callback` in each caller | Rejected: `CallGroup` had that, with a map and a lock |
| | One in the connection's pending call | Chosen. The relay router needs no lock any more |

One guess was wrong. Dropping a tile's read with its last window raised the bytes of a scan with short windows by 47%,
because the next read reuses the boundary pages of its predecessor. `test_scan.py` caught it.

The annotations flagged about 30 accesses, and none was a race. Most were lambdas that run under their creator's lock. The
others were reads by the only writer, before an object is shared, or after its threads have ended; they now take the lock.

## Cost

The client's CPU seconds for `view -Ou --threads=4`, from 7 local nodes, at -O1 on a loaded machine. The two programs differ
only in the first seven rows above, and write the same records. Each figure is the median of 11 alternating runs, with its range.

| Scan | Before | After | Of which serial, before | After |
|---|---|---|---|---|
| Gene: 4,096 samples, 12,000 sites | 0.170 (0.150-0.197) | 0.167 (0.144-0.186) | 0.0074 | 0.0074 |
| Genome: 1 of 32 samples, 1.5 M sites | 0.147 (0.132-0.153) | 0.139 (0.132-0.148) | 0.0040 | 0.0045 |
| Merged: 10 batches of 200 samples, 30,000 sites | 0.409 (0.357-0.454) | 0.418 (0.336-0.439) | 0.0276 | 0.0277 |

## What remains separate

| What | Reason |
|---|---|
| Two page pools: `allocate_large_memory()` and a node's `PageArena` | The first rounds to 64 KiB, searches a short free list and returns memory to the kernel. A node caches many extents of a few 4 KiB pages, which must stay resident ([transport](transport.md)). A merged pool was not built or measured |
| Thread pools | A pool starts threads on demand, and is a concurrency limit. Tasks that block on nodes or coordinators would starve the decoders of a shared one |
| `ClientLink`, `ConnectionQuota` | The first is a congestion window with ranked waiters. The second is a strict limit per connection, also on the first request |
| `Scan::cancel_scan()` of the public API | It is released. It requests a stop |
| Destroying a read's handle | Reads belong to the control thread, where ownership needs no synchronization. `RangeFetcher` turns it into a stop of the call |
| `is_stopping` in `ThreadPool`, `RpcClient`, `RpcServer` and `ReconstructionService` | It closes a queue, and must change under that queue's lock |
| The predicate of etcd's watch | It compares epochs, so no thread requests that stop |
| Data without `FIDELIS_GUARDED_BY` | `MatrixIndex::sample_table_` and `StoredModel` are written once and then read without a lock. The attribute does not apply to local variables |
| Direct clock calls | Coordinator calls, relays and the reconciler's thread use real timers. The decisions of failover and repair take the time as an input |
| The versions of tile and site chunks | `codec` is below `model`. The site encoder and decoder both dispatch on the version |
| `SiteRange`, `RankRange`, `SiteRun`, `SiteSlice`, `RowSlice` | Indexes in a page or tile, ranks in a selection, indexes in a site group, and two slices that own decoded data. One type would let them be confused |
| Some constants of the read path | Those inside one function or class, derived from a format limit, or of chunk transfers, planning and declined tasks stay beside their use |

"Segment" now means only 4,096 sites of a tile or of the input. The cache has partitions, and etcd's log has files.
