#include "executor/node_health.h"

#include "base/random.h"
#include "executor/tuning.h"
#include "proto/node.pb.h"
#include "rpc/retry_policy.h"

namespace fidelis {
namespace {

constexpr FailureThresholds kThresholds{.down_failure_count = 1};

}  // namespace

void NodeHealth::record_failure(TimePoint now) {
  const MutexLock lock(mutex_);
  observations_.record_failure(now);
  health_ = observations_.get_health(kThresholds, now);
}

void NodeHealth::record_response(TimePoint now) {
  const MutexLock lock(mutex_);
  observations_.record_response(now);
  health_ = observations_.get_health(kThresholds, now);
}

void NodeHealth::probe_node(Transport& transport, const TimeSource& get_time,
                            const std::string& address) {
  TimePoint due_time = next_probe_time_.load();
  if (get_time() < due_time ||
      !next_probe_time_.compare_exchange_strong(due_time, TimePoint::max())) {
    return;
  }
  const auto record_reply = [health = shared_from_this(),
                             get_time](const Result<Reply<Buffer>>& reply) {
    const TimePoint now = get_time();
    if (reply || !may_be_server_fault(reply.get_error())) health->record_response(now);
    if (const auto parsed = RpcClient::parse_reply<proto::ReadChunksResponse>(reply))
      health->set_disk_slowdown(parsed->message.load().disk_slowdown());
    // The jitter depends only on the time, so that a simulation repeats it.
    const Duration jitter(mix_bits(now.time_since_epoch().count()) %
                          tuning::kProbeInterval.count());
    health->next_probe_time_ = now + (tuning::kProbeInterval / 2) + jitter;
  };
  transport.start_call(address, proto::ReadChunksRequest(),
                       {.timeout = tuning::kRequestTimeout, .waits_for_slow_server = true},
                       record_reply);
}

std::shared_ptr<NodeHealth> NodeHealthTable::get_health(uint32_t node_id) {
  const MutexLock lock(mutex_);
  std::shared_ptr<NodeHealth>& health = nodes_[node_id];
  if (!health) health = std::make_shared<NodeHealth>();
  return health;
}

}  // namespace fidelis
