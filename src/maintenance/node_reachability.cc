#include "maintenance/node_reachability.h"

#include <algorithm>
#include <map>
#include <set>

#include "base/digest.h"
#include "catalog/node_calls.h"
#include "cluster/fault_policy.h"
#include "cluster/timeouts.h"
#include "proto/node.pb.h"

namespace fidelis {
namespace {

struct MachineLiveness {
  /// One per live machine.
  std::vector<proto::HeartbeatRequest> live_nodes;
  /// The machine of each of `live_nodes`.
  std::vector<std::string> live_machines;
  std::set<std::string> machines;
  size_t down_machine_count = 0;
};

MachineLiveness assess_machines(const NodeRegistry& registry) {
  MachineLiveness liveness;
  std::set<std::string> live_machines;
  for (const NodeStatus& node : registry.list_nodes()) {
    liveness.machines.insert(node.record.machine());
    if (node.is_live && live_machines.insert(node.record.machine()).second) {
      liveness.live_nodes.push_back(node.heartbeat);
      liveness.live_machines.push_back(node.record.machine());
    }
  }
  liveness.down_machine_count = liveness.machines.size() - live_machines.size();
  return liveness;
}

}  // namespace

size_t count_machines_without_heartbeat(const NodeRegistry& registry) {
  return assess_machines(registry).down_machine_count;
}

size_t count_tolerated_unreachable_machines(const NodeRegistry& registry,
                                            const proto::MaintenanceSettings& settings) {
  struct MachineState {
    bool is_live = false;
    bool is_writable = false;
  };
  std::map<std::string, MachineState> machines;
  for (const NodeStatus& node : registry.list_nodes()) {
    MachineState& machine = machines[node.record.machine()];
    machine.is_live |= node.is_live;
    machine.is_writable |= node.is_live && node.heartbeat.is_writable();
  }
  size_t tolerated_count = kToleratedLossCount;
  size_t unwritable_count = 0;
  for (const auto& [name, machine] : machines) {
    if (is_machine_drained(settings, name)) {
      tolerated_count += !machine.is_live;
    } else {
      unwritable_count += machine.is_live && !machine.is_writable;
    }
  }
  return tolerated_count - std::min(tolerated_count, unwritable_count);
}

UnreachableMachines count_unreachable_machines(const NodeRegistry& registry,
                                               RpcClient& rpc_client) {
  MachineLiveness liveness = assess_machines(registry);
  // A node answers this on its network thread, whatever the state of its disk.
  const auto replies =
      call_nodes<proto::GetFenceResponse>(rpc_client, liveness.live_nodes, proto::GetFenceRequest(),
                                          {.timeout = kReachabilityProbeTimeout});
  for (size_t index = 0; index < replies.size(); ++index) {
    if (replies[index]) liveness.machines.erase(liveness.live_machines[index]);
  }
  std::string names;
  for (const std::string& machine : liveness.machines) names += machine + '\n';
  return {.count = static_cast<uint32_t>(liveness.machines.size()),
          .checksum = compute_crc32c(view_as_bytes(names))};
}

}  // namespace fidelis
