#pragma once

#include <span>
#include <vector>

#include "catalog/node_registry.h"
#include "maintenance/placement/repair_scheduler.h"

namespace fidelis {

/// Returns the counterparts of the chunks that the latest heartbeats of the live nodes report as
/// degraded, the most read first. There are at most 64, which bounds the time of a round.
std::vector<ChunkDemand> list_chunk_demands(std::span<const NodeStatus> nodes);

/// Returns the recorded location of the chunk, or 0 when there is none.
uint32_t find_demanded_node(const StripeTable& table, ChunkDemand demand);

}  // namespace fidelis
