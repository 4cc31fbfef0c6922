#pragma once

#include "base/thread_pool.h"
#include "query/output/calls/call_frame.h"
#include "query/output/calls/carrier_chunks.h"

namespace fidelis {

/// Returns the Calls task of `frames`, without its samples.
proto::TileTask make_calls_task(const CallBatch& batch, std::span<const CallFrame> frames);

/// Reads the frames of a request with one Calls task per tile. The results stay compressed until
/// their frame is read. Not thread-safe.
class TaskCallSource {
 public:
  /// `tasks` has one element per tile. The first two arguments must outlive the source.
  TaskCallSource(const CallBatch& batch, std::span<const TileSamples> tiles,
                 std::vector<TaskFuture> tasks)
      : batch_(batch), tiles_(tiles), tasks_(std::move(tasks)) {}

  /// Errors: those of a TaskFuture.
  Status wait_for_results();
  /// Call it after wait_for_results(), with ascending indexes. Errors: kCorruption; the sink's.
  Status read_frame(size_t frame_index, const CallFrame& frame, ThreadPool& thread_pool,
                    CallStorage& storage, const CarrierSink& sink);

 private:
  const CallBatch& batch_;
  std::span<const TileSamples> tiles_;
  std::vector<TaskFuture> tasks_;
  /// By tile, the frames from `next_frame_index_` on.
  std::vector<Buffer> results_;
  size_t next_frame_index_ = 0;
};

}  // namespace fidelis
