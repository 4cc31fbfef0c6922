#pragma once

#include <vector>

#include "operators/tile_task.h"

namespace fidelis {

/// All that nodes and the executor know about one operator of proto::TileTask. A new operator needs
/// a field there and a row in the table of tile_operator.cc. Thread-safe, and without I/O.
struct TileOperator {
  /// Whether a task has the operator's field.
  bool (proto::TileTask::*has_request)() const = nullptr;
  /// These two are as plan_tile_task() and run_tile_task(), for an index of the right kind.
  Result<TaskPlan> (*plan_ranges)(const proto::TileTask& task, const OpenedIndex& index) = nullptr;
  Result<TaskResult> (*run_task)(const proto::TileTask& task, const OpenedIndex& index,
                                 const ChunkFragments& fragments) = nullptr;
  /// Returns about `part_count` tasks whose results concatenate to that of `task`. Null if the
  /// operator's results do not concatenate.
  std::vector<proto::TileTask> (*split_task)(proto::TileTask task, size_t part_count) = nullptr;
  /// Otherwise it reads a tile chunk.
  bool reads_site_chunk = false;
  /// Whether it only selects stored values. A node queues such tasks apart from the analyses.
  bool is_selection = false;
};

/// Never returns null. Errors: kInvalidArgument unless `task` has exactly one operator.
Result<const TileOperator*> find_tile_operator(const proto::TileTask& task);

}  // namespace fidelis
