#include "executor/task_parts.h"

#include <algorithm>
#include <ranges>

#include "base/byte_io.h"
#include "model/page_format.h"
#include "operators/tile_operator.h"
#include "proto/tile_task.pb.h"
#include "rpc/message.h"

namespace fidelis {
namespace {

/// Leaves room for an estimate that is too low.
constexpr uint64_t kMaxPartBytes = kMaxAttachmentBytes / 4;

}  // namespace

TaskParts::TaskParts(std::shared_ptr<const proto::TileTask> task, uint64_t estimated_result_bytes,
                     bool requires_node) {
  if (requires_node) {
    const auto partial_task = std::make_shared<proto::TileTask>(*task);
    partial_task->set_accepts_partial_result(true);
    task = partial_task;
  }
  parts_.push_back({std::move(task), estimated_result_bytes});
  if (requires_node && estimated_result_bytes > kMaxPartBytes) {
    split_next_part((estimated_result_bytes / kMaxPartBytes) + 1);
  }
}

uint64_t TaskParts::get_part_size() const {
  const Part& part = parts_.front();
  if (!part.task->accepts_partial_result()) return part.size_bytes;
  return std::min<uint64_t>(part.size_bytes - part.task->result_offset(), kMaxAttachmentBytes);
}

bool TaskParts::split_next_part(size_t part_count) {
  const Part part = parts_.front();
  const Result<const TileOperator*> tile_operator = find_tile_operator(*part.task);
  const auto split_task = tile_operator ? (*tile_operator)->split_task : nullptr;
  if (split_task == nullptr || part.task->result_offset() != 0) return false;
  std::vector<proto::TileTask> tasks = split_task(*part.task, part_count);
  if (tasks.size() == 1) return false;
  parts_.pop_front();
  for (proto::TileTask& task : std::views::reverse(tasks)) {
    parts_.push_front(
        {std::make_shared<const proto::TileTask>(std::move(task)), part.size_bytes / tasks.size()});
  }
  return true;
}

Result<std::optional<TaskResult>> TaskParts::add_result(TaskResult result) {
  const uint64_t end_offset = get_next_part()->result_offset() + result.bytes.size();
  const uint64_t size_bytes = parts_.front().size_bytes = end_offset + result.remaining_bytes;
  const bool is_partial = result.bytes.size() < size_bytes;
  if (!is_partial && parts_.size() == 1 && result_bytes_.empty()) {
    return std::optional(std::move(result));
  }
  // The node computes the whole result again for each range.
  if (result.remaining_bytes > kMaxAttachmentBytes &&
      split_next_part((size_bytes / kMaxPartBytes) + 1)) {
    return std::nullopt;
  }
  append_bytes(result_bytes_, result.bytes.get_span());
  if (result.remaining_bytes > 0) {
    const auto next_range = std::make_shared<proto::TileTask>(*get_next_part());
    next_range->set_result_offset(end_offset);
    parts_.front().task = next_range;
    return std::nullopt;
  }
  if (is_partial &&
      compute_crc32c(ByteSpan(result_bytes_).last(size_bytes)) != result.whole_checksum) {
    return make_error(ErrorCode::kUnavailable,
                      "a task's result changed between its byte ranges: size_bytes={}", size_bytes);
  }
  useful_bytes_ += result.useful_bytes;
  parts_.pop_front();
  if (!parts_.empty()) return std::nullopt;
  return std::optional(
      TaskResult{Buffer::copy_from(std::exchange(result_bytes_, {})), useful_bytes_});
}

}  // namespace fidelis
