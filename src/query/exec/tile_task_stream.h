#pragma once

#include <deque>
#include <functional>

#include "base/thread_pool.h"
#include "executor/task_executor.h"

namespace fidelis {

/// Waits for tile tasks and merges their results, with bounded memory. The results of one partition
/// are merged in the order of their tasks, and different partitions in parallel.
///
/// Use it on one thread. Merges run only during its calls, so after an error it can be destroyed at
/// once, which discards the remaining results. Errors: those of a TaskFuture and a MergeFunction.
class TileTaskStream {
 public:
  using MergeFunction = std::function<Status(Buffer result)>;

  explicit TileTaskStream(ThreadPool& thread_pool, uint64_t max_pending_bytes = UINT64_MAX)
      : thread_pool_(thread_pool), max_pending_bytes_(max_pending_bytes) {}

  /// The task and its result take `size_bytes` until the merge. When the pending tasks reach
  /// `max_pending_bytes`, it blocks to merge the oldest, and leaves up to half of that in flight.
  Status add_task(TaskFuture future, size_t partition_index, uint64_t size_bytes,
                  MergeFunction merge_result);

  /// Blocks until all results are merged. Further tasks may follow.
  Status merge_results() { return merge_oldest_results(tasks_.size()); }

 private:
  struct PendingTask {
    TaskFuture future;
    size_t partition_index = 0;
    uint64_t size_bytes = 0;
    MergeFunction merge_result;
    Buffer result;
  };

  Status merge_oldest_results(size_t task_count);

  ThreadPool& thread_pool_;
  const uint64_t max_pending_bytes_;
  std::deque<PendingTask> tasks_;
  uint64_t pending_bytes_ = 0;
};

}  // namespace fidelis
