#pragma once

#include <vector>

#include "executor/node_read.h"
#include "proto/tile_task.pb.h"
#include "rpc/message.h"

/// Turns tile tasks into RunTasksRequests, and responses into verified results. No I/O.
namespace fidelis {

struct TaskPart {
  ChunkLocation location;
  uint32_t index_size_bytes = 0;
  std::shared_ptr<const proto::TileTask> task;
  /// As in proto::ChunkRead.
  uint32_t amplification = 1;
};

struct TaskReply {
  TaskOutcome outcome;
  /// The task's part of the response.
  uint64_t size_bytes = 0;
};

proto::RunTasksRequest make_tasks_message(std::span<const TaskPart> parts);

/// Returns one element per task. Errors: kCorruption for a reply without `task_count` outcomes.
Result<std::vector<TaskReply>> extract_task_replies(size_t task_count,
                                                    const Reply<proto::RunTasksResponse>& reply);

}  // namespace fidelis
