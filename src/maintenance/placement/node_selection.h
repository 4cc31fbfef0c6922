#pragma once

#include <functional>
#include <limits>

#include "maintenance/placement/load_model.h"

namespace fidelis {

/// A cost that the caller adds to a node, in units of one more chunk in the same scan.
using NodePenalty = std::function<double(const NodeLoad& node)>;
inline constexpr double kExcludedPenalty = std::numeric_limits<double>::infinity();
/// Outweighs any imbalance, but no loss of margin.
inline constexpr double kFallbackPenalty = 1e9;

struct NodeChoice {
  uint32_t node_id = 0;
  /// No node was available on which the chunk adds all the margin that it can.
  bool reduces_margin = false;
};

/// Chooses a node for a chunk that has no location in `stripe`. A primary never shares a machine
/// with another primary, nor a secondary with its own primary. Among the other nodes it prefers
/// those that keep the margin, then those with the least scan bytes and the emptiest disk. `load`
/// must hold the stripe.
/// Errors: kUnavailable with too few machines; kResourceExhausted with too little disk space.
Result<NodeChoice> select_node(const LoadModel& load, const proto::Stripe& stripe,
                               ChunkPosition position, const NodePenalty& penalty);

/// Returns the secondaries that let 4 machine losses take 4 slots: their machine holds a parity
/// chunk, or closes a cycle of at most 4 slots that hold each other's secondaries.
std::vector<ChunkPosition> find_weak_secondaries(const LoadModel& load,
                                                 const proto::Stripe& stripe);

}  // namespace fidelis
