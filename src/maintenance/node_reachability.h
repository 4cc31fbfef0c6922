#pragma once

#include "catalog/node_registry.h"
#include "rpc/rpc_client.h"

namespace fidelis {

/// Counts the registered machines of which no node's heartbeats reach this coordinator.
size_t count_machines_without_heartbeat(const NodeRegistry& registry);

/// Also counts those whose node does not answer a call. Blocks for up to 3 s.
size_t count_unreachable_machines(const NodeRegistry& registry, RpcClient& rpc_client);

}  // namespace fidelis
