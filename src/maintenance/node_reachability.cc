#include "maintenance/node_reachability.h"

#include <algorithm>
#include <set>

#include "catalog/node_calls.h"
#include "proto/node.pb.h"

namespace fidelis {
namespace {

constexpr Duration kCallTimeout = 3s;

struct MachineLiveness {
  /// One per live machine.
  std::vector<proto::HeartbeatRequest> live_nodes;
  size_t down_machine_count = 0;
};

MachineLiveness assess_machines(const NodeRegistry& registry) {
  MachineLiveness liveness;
  std::set<std::string> machines;
  std::set<std::string> live_machines;
  for (const NodeStatus& node : registry.list_nodes()) {
    machines.insert(node.record.machine());
    if (node.is_live && live_machines.insert(node.record.machine()).second) {
      liveness.live_nodes.push_back(node.heartbeat);
    }
  }
  liveness.down_machine_count = machines.size() - live_machines.size();
  return liveness;
}

}  // namespace

size_t count_machines_without_heartbeat(const NodeRegistry& registry) {
  return assess_machines(registry).down_machine_count;
}

size_t count_unreachable_machines(const NodeRegistry& registry, RpcClient& rpc_client) {
  const MachineLiveness liveness = assess_machines(registry);
  // A node answers this on its network thread, whatever the state of its disk.
  const auto replies = call_nodes<proto::GetFenceResponse>(
      rpc_client, liveness.live_nodes, proto::GetFenceRequest(), {.timeout = kCallTimeout});
  return liveness.down_machine_count +
         std::ranges::count_if(replies, [](const auto& reply) { return !reply; });
}

}  // namespace fidelis
