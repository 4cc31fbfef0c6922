#include "executor/task_parts.h"

#include "base/byte_io.h"
#include "operators/cells_operator.h"
#include "rpc/message.h"

namespace fidelis {
namespace {

/// Leaves room for an estimate that is too low.
constexpr uint64_t kMaxPartBytes = kMaxAttachmentBytes / 4;

}  // namespace

TaskParts::TaskParts(std::shared_ptr<const proto::TileTask> task, uint64_t estimated_result_bytes,
                     bool requires_node) {
  if (requires_node && task->has_cells() && estimated_result_bytes > kMaxPartBytes) {
    for (proto::TileTask& part :
         split_cells_task(*task, (estimated_result_bytes / kMaxPartBytes) + 1)) {
      parts_.push_back(std::make_shared<const proto::TileTask>(std::move(part)));
    }
  } else {
    parts_.push_back(std::move(task));
  }
  part_size_bytes_ = estimated_result_bytes / parts_.size();
}

std::optional<TaskResult> TaskParts::add_result(TaskResult result) {
  parts_.pop_front();
  if (parts_.empty() && result_bytes_.empty()) return result;
  append_bytes(result_bytes_, result.bytes.get_span());
  useful_bytes_ += result.useful_bytes;
  if (!parts_.empty()) return std::nullopt;
  return TaskResult{Buffer::copy_from(std::exchange(result_bytes_, {})), useful_bytes_};
}

}  // namespace fidelis
