#pragma once

#include <deque>
#include <memory>
#include <optional>

#include "operators/tile_task.h"

namespace fidelis {

/// The requests that a node gets for one task, in turn. There are several only for a Cells task
/// whose result might not fit in a response, and whose pages cannot be read instead.
class TaskParts {
 public:
  TaskParts(std::shared_ptr<const proto::TileTask> task, uint64_t estimated_result_bytes,
            bool requires_node);

  const std::shared_ptr<const proto::TileTask>& get_next_part() const { return parts_.front(); }
  /// An estimate of each part's result.
  uint64_t get_part_size() const { return part_size_bytes_; }

  /// Takes the result of get_next_part(). Returns the task's once that was the last.
  std::optional<TaskResult> add_result(TaskResult result);

 private:
  std::deque<std::shared_ptr<const proto::TileTask>> parts_;
  uint64_t part_size_bytes_ = 0;
  Bytes result_bytes_;
  uint64_t useful_bytes_ = 0;
};

}  // namespace fidelis
