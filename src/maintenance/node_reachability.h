#pragma once

#include "catalog/node_registry.h"
#include "maintenance/leader_monitor.h"
#include "maintenance/maintenance_keys.h"
#include "rpc/rpc_client.h"

namespace fidelis {

/// Counts the registered machines of which no node's heartbeats reach this coordinator.
size_t count_machines_without_heartbeat(const NodeRegistry& registry);

/// Also counts those whose node does not answer a call. Blocks for up to 3 s.
UnreachableMachines count_unreachable_machines(const NodeRegistry& registry, RpcClient& rpc_client);

/// Returns the highest count_unreachable_machines() that still leaves a repair target for every
/// stripe. Each machine without a writable node lowers it, and each retired machine raises it.
size_t count_tolerated_unreachable_machines(const NodeRegistry& registry,
                                            const proto::MaintenanceSettings& settings);

}  // namespace fidelis
