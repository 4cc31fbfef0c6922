#pragma once

#include <functional>
#include <future>
#include <memory>

#include "codec/sparse/sparse_index.h"
#include "executor/batch_tiles.h"
#include "executor/scan_request.h"
#include "fidelis/scan_stats.h"
#include "proto/tile_task.pb.h"

namespace fidelis {

struct ScanResources;

struct TaskStats {
  ScanStats reads;
  /// Tasks that ran in the client or after a parity decode.
  uint64_t fallback_task_count = 0;
};

/// The operator's result. Errors: those of Scan::run_scan(). After one, all later tasks fail too.
using TaskFuture = std::future<Result<Buffer>>;

struct SparseData {
  std::shared_ptr<const SparseIndex> index;
  ChunkFragments fragments;
};
/// An error affects no other read or task. The caller then reads the tiles.
using SparseFuture = std::future<Result<SparseData>>;
/// Returns sorted, disjoint ranges of the chunk. It runs on the control thread.
using SparseRangePlanner = std::function<Result<std::vector<ByteRange>>(const SparseIndex&)>;

/// Runs tile tasks outside a scan, with a scan's choice of source, failover and hedging. A task
/// runs on the node of either of its tile's chunks, or else on one that decodes its parity.
/// Thread-safe.
class TaskExecutor {
 public:
  /// `snapshot` is that of `request`, and lists the tile slots. All must outlive the executor.
  TaskExecutor(ScanResources& resources, const ScanRequest& request, const ScanSnapshot& snapshot);
  /// Pending tasks fail with kCancelled.
  ~TaskExecutor();

  /// Runs `task` on `samples`, an element of list_tile_samples(), which the task need not list.
  /// Unless it returns cells, it gets the batch's `removed_fields`.
  /// Tasks are sent in the order of the calls. The caller bounds the results that it has not taken.
  TaskFuture submit_task(size_t batch_index, uint32_t site_group_index, const TileSamples& samples,
                         proto::TileTask task, uint64_t estimated_result_bytes);

  const ScanBatch& get_batch(size_t batch_index) const;

  /// Reads the index of `chunk`, an element of the batch's `sparse_slots`, and then the ranges that
  /// `plan_ranges` selects.
  SparseFuture read_sparse_chunk(size_t batch_index, const proto::LocatedSparseSlot& chunk,
                                 SparseRangePlanner plan_ranges);

  /// Fails the pending and all later tasks with kCancelled, and returns the figures of the others.
  const TaskStats& finish_tasks();

 private:
  class State;
  const std::unique_ptr<State> state_;
};

}  // namespace fidelis
