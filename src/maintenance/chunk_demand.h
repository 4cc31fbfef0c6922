#pragma once

#include <span>
#include <vector>

#include "catalog/node_registry.h"
#include "maintenance/inventory_poller.h"
#include "maintenance/placement/repair_scheduler.h"

namespace fidelis {

/// Returns the counterparts of the chunks that the latest heartbeats of the live nodes report as
/// degraded, the most read first. There are at most 64, which bounds the time of a round.
std::vector<ChunkDemand> list_chunk_demands(std::span<const NodeStatus> nodes);

/// Requests a liveness check of the chunk's node, since scans notice a dead one seconds before its
/// heartbeat is missed. For a chunk that the reporter has reconstructed, both of the slot's nodes
/// get one with a short timeout. Returns false while a build might choose a dead node as its
/// source, or the node's whole rack may be down.
bool check_demanded_nodes(const StripeTable& table, ChunkDemand demand, InventoryPoller& poller);

/// Returns the live nodes for which DiskSpeeds::is_slow() holds.
std::set<uint32_t> list_slow_nodes(std::span<const NodeStatus> nodes);

}  // namespace fidelis
