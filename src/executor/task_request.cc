#include "executor/task_request.h"

#include "model/page_format.h"

namespace fidelis {
namespace {

TaskOutcome extract_task_result(const proto::TaskOutcome& outcome, const Buffer& bytes) {
  if (outcome.error_code() != 0) {
    return Error{static_cast<ErrorCode>(outcome.error_code()), outcome.error_message()};
  }
  if (outcome.is_declined()) return std::nullopt;
  if (const uint32_t actual = compute_crc32c(bytes.get_span()); actual != outcome.checksum()) {
    return make_error(ErrorCode::kCorruption,
                      "checksum mismatch in a task's result: expected={:#010x} actual={:#010x}",
                      outcome.checksum(), actual);
  }
  return TaskResult{bytes, outcome.useful_bytes(), outcome.remaining_bytes(),
                    outcome.whole_checksum()};
}

}  // namespace

proto::RunTasksRequest make_tasks_message(std::span<const TaskPart> parts) {
  proto::RunTasksRequest message;
  for (const TaskPart& part : parts) {
    proto::ChunkTask& task = *message.add_tasks();
    *task.mutable_chunk_id() = make_chunk_id(part.location.chunk);
    part.location.access.fill_message(*task.mutable_access());
    task.set_index_size_bytes(part.index_size_bytes);
    *task.mutable_task() = *part.task;
    task.set_amplification(part.amplification);
  }
  return message;
}

Result<std::vector<TaskReply>> extract_task_replies(size_t task_count,
                                                    const Reply<proto::RunTasksResponse>& reply) {
  if (static_cast<size_t>(reply.message.outcomes_size()) != task_count) {
    return make_error(ErrorCode::kCorruption, "invalid response: outcome_count={} task_count={}",
                      reply.message.outcomes_size(), task_count);
  }
  std::vector<TaskReply> replies;
  size_t offset = 0;
  for (const proto::TaskOutcome& outcome : reply.message.outcomes()) {
    if (outcome.size_bytes() > reply.attachment.size() - offset) {
      return make_error(ErrorCode::kCorruption,
                        "short response: size_bytes={} expected at least {}",
                        reply.attachment.size(), offset + outcome.size_bytes());
    }
    replies.push_back(
        {extract_task_result(outcome, reply.attachment.get_slice(offset, outcome.size_bytes())),
         outcome.ByteSizeLong() + outcome.size_bytes()});
    offset += outcome.size_bytes();
  }
  return replies;
}

}  // namespace fidelis
