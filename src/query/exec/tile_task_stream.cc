#include "query/exec/tile_task_stream.h"

#include <utility>
#include <vector>

namespace fidelis {

Status TileTaskStream::add_task(TaskFuture future, size_t partition_index, uint64_t size_bytes,
                                MergeFunction merge_result) {
  tasks_.push_back({std::move(future), partition_index, size_bytes, std::move(merge_result)});
  pending_bytes_ += size_bytes;
  if (pending_bytes_ < max_pending_bytes_) return {};
  size_t task_count = 0;
  for (uint64_t remaining_bytes = pending_bytes_; remaining_bytes > max_pending_bytes_ / 2;)
    remaining_bytes -= tasks_[task_count++].size_bytes;
  return merge_oldest_results(task_count);
}

Status TileTaskStream::merge_oldest_results(size_t task_count) {
  // Only the calling thread waits, so that the pool's threads stay free for other streams.
  std::vector<std::vector<PendingTask*>> partitions;
  for (size_t index = 0; index < task_count; ++index) {
    PendingTask& task = tasks_[index];
    task.result = FIDELIS_TRY(task.future.get());
    pending_bytes_ -= task.size_bytes;
    if (task.partition_index >= partitions.size()) partitions.resize(task.partition_index + 1);
    partitions[task.partition_index].push_back(&task);
  }
  std::erase_if(partitions, [](const auto& partition) { return partition.empty(); });
  FIDELIS_TRY(thread_pool_.run_parallel(partitions.size(), [&](size_t index) -> Status {
    for (PendingTask* const task : partitions[index])
      FIDELIS_TRY(task->merge_result(std::exchange(task->result, {})));
    return {};
  }));
  tasks_.erase(tasks_.begin(), tasks_.begin() + static_cast<ptrdiff_t>(task_count));
  return {};
}

}  // namespace fidelis
