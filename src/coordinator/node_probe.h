#pragma once

#include "catalog/node_registry.h"
#include "maintenance/call_group.h"

namespace fidelis {

/// Starts an empty read on a few of the nodes whose heartbeat is overdue, and records each failure
/// in `registry`, which must outlive `calls`. A heartbeat is also lost with its relay, so only a
/// failed probe tells clients to avoid a node.
void probe_overdue_nodes(NodeRegistry& registry, CallGroup& calls, Duration timeout);

}  // namespace fidelis
