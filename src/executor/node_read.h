#pragma once

#include <functional>
#include <memory>
#include <optional>

#include "executor/chunk_access.h"
#include "executor/node_health.h"
#include "model/stripe_record.h"
#include "operators/tile_task.h"

namespace fidelis {

struct ChunkLocation {
  ChunkKey chunk;
  ChunkKind kind = ChunkKind::kSampleMajor;
  uint32_t node_id = 0;
  ChunkAccess access;

  bool operator==(const ChunkLocation&) const = default;
};

/// What failover and hedging observe of a pending read of pages or of a task's result.
class NodeRead {
 public:
  explicit NodeRead(std::shared_ptr<NodeHealth> health) : health_(std::move(health)) {}
  virtual ~NodeRead() = default;

  /// Whether the node has failed or become unresponsive, so that the read may never finish.
  bool is_stalled() const { return health_->is_suspect(); }
  /// Returns the time since its latest request was sent. Time in the client's own queue does not
  /// count.
  virtual Duration get_age(TimePoint now) const { return now - send_time_.value_or(now); }
  void record_send(TimePoint now) { send_time_ = now; }

 private:
  const std::shared_ptr<NodeHealth> health_;
  std::optional<TimePoint> send_time_;
};

/// Has no value when the node has declined the task.
using TaskOutcome = Result<std::optional<TaskResult>>;

/// A task on a node, from RangeFetcher::start_task(). Destroying it cancels the callback.
struct TaskRead : NodeRead {
  using NodeRead::NodeRead;

  std::function<void(TaskOutcome)> callback;
};

}  // namespace fidelis
