#pragma once

#include <deque>
#include <memory>
#include <optional>

#include "operators/tile_task.h"

namespace fidelis {

/// The requests that a node gets for one task, in turn. There are several only if the result does
/// not fit in a response, and the pages cannot be read instead. A Cells task is then split between
/// its frames. Any other result, and that of one frame, is fetched in byte ranges.
class TaskParts {
 public:
  TaskParts(std::shared_ptr<const proto::TileTask> task, uint64_t estimated_result_bytes,
            bool requires_node);

  const std::shared_ptr<const proto::TileTask>& get_next_part() const {
    return parts_.front().task;
  }
  /// An estimate of the response to get_next_part().
  uint64_t get_part_size() const;

  /// Takes the result of get_next_part(). Returns the task's once that was the last.
  /// Errors: kUnavailable when the byte ranges are not those of one result.
  Result<std::optional<TaskResult>> add_result(TaskResult result);

  /// Call it when the node has declined get_next_part() for lack of memory.
  void halve_next_part() { split_next_part(2); }

 private:
  struct Part {
    std::shared_ptr<const proto::TileTask> task;
    /// Of the result: an estimate, until a response has given it.
    uint64_t size_bytes = 0;
  };

  /// Returns false, and changes nothing, if the part cannot be split.
  bool split_next_part(size_t part_count);

  std::deque<Part> parts_;
  Bytes result_bytes_;
  uint64_t useful_bytes_ = 0;
};

}  // namespace fidelis
