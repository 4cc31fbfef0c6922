#include "executor/node_health.h"

#include "proto/node.pb.h"
#include "rpc/retry_policy.h"

namespace fidelis {
namespace {

constexpr Duration kProbeInterval = 500ms;

}  // namespace

void NodeHealth::probe_node(RpcClient& rpc_client, const std::string& address) {
  TimePoint due_time = next_probe_time_.load();
  if (Clock::now() < due_time ||
      !next_probe_time_.compare_exchange_strong(due_time, TimePoint::max())) {
    return;
  }
  rpc_client.start_raw_call(address, proto::ReadChunksRequest(), {},
                            [health = shared_from_this()](const Result<Reply<Buffer>>& reply) {
                              if (reply || !may_be_server_fault(reply.get_error())) {
                                health->record_response();
                              }
                              health->next_probe_time_ =
                                  Clock::now() +
                                  draw_duration(kProbeInterval / 2, kProbeInterval * 3 / 2);
                            });
}

std::shared_ptr<NodeHealth> NodeHealthTable::get_health(uint32_t node_id) {
  const std::lock_guard lock(mutex_);
  std::shared_ptr<NodeHealth>& health = nodes_[node_id];
  if (!health) health = std::make_shared<NodeHealth>();
  return health;
}

}  // namespace fidelis
