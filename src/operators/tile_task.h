#pragma once

#include <vector>

#include "base/time.h"
#include "operators/opened_index.h"

/// Runs a task's operator on bytes that the caller has read. Nodes and clients call the same
/// functions, which are thread-safe and do no I/O.
namespace fidelis {

namespace proto {
class TileTask;
}

inline constexpr size_t kMaxRequestTaskCount = 64;

struct TaskPlan {
  /// What run_tile_task() reads of the chunk; sorted and disjoint.
  std::vector<ByteRange> ranges;
  /// An estimate, which depends only on the task and the index.
  Duration cpu_time{};
};

struct TaskResult {
  Buffer bytes;
  /// As ScanStats::useful_bytes.
  uint64_t useful_bytes = 0;
  /// These two are as in proto::TaskOutcome, if `bytes` is a partial result.
  uint64_t remaining_bytes = 0;
  uint32_t whole_checksum = 0;
};

/// Errors: kInvalidArgument for a selection that does not fit the chunk.
Result<TaskPlan> plan_tile_task(const proto::TileTask& task, const OpenedIndex& index);

/// Each range of the task's plan lies inside one of `fragments`.
/// Errors: kInvalidArgument; kCorruption.
Result<TaskResult> run_tile_task(const proto::TileTask& task, const OpenedIndex& index,
                                 const ChunkFragments& fragments);

}  // namespace fidelis
