#pragma once

#include <functional>
#include <limits>

#include "maintenance/placement/rack_constraints.h"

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

/// Whether a node may be chosen. It is asked only about a node that beats the earlier ones.
using NodeFilter = std::function<bool(NodeChoice choice)>;

struct RackLimit {
  /// No rack of a higher cost is eligible.
  RackCost max_cost = std::numeric_limits<RackCost>::max();
  /// As for RackConstraints.
  const proto::Stripe* recorded_stripe = nullptr;
};

/// Chooses a node for a chunk that has no location in `stripe`. A primary never shares a machine
/// with another primary, nor a secondary with its own primary. Among the other nodes it prefers
/// the racks of the least RackCost, then the machines that keep the margin, then the nodes with the
/// least scan bytes and the emptiest disk. `load` must hold the stripe. Errors: kUnavailable with
/// too few machines; kResourceExhausted with too little disk space.
Result<NodeChoice> select_node(const LoadModel& load, const proto::Stripe& stripe,
                               ChunkPosition position, const NodePenalty& penalty,
                               RackLimit rack_limit = {}, const NodeFilter& is_eligible = {});

/// Gives each primary without a location a node, in `load` too, and the stripe's generation. It
/// fails rather than exceed a required rack spread. Errors: those of select_node().
Status assign_primaries(LoadModel& load, proto::Stripe& stripe, const NodePenalty& penalty);

/// Returns the secondaries that let 4 machine losses take 4 slots: their machine holds a parity
/// chunk, or closes a cycle of at most 4 slots that hold each other's secondaries. Returns none for
/// a stripe that cannot have a margin of 4, since a data slot has no complete secondary.
std::vector<ChunkPosition> find_weak_secondaries(const LoadModel& load,
                                                 const proto::Stripe& stripe);
/// Returns those secondaries, and then the parity chunks that share a machine with one.
std::vector<ChunkPosition> find_weak_chunks(const LoadModel& load, const proto::Stripe& stripe);

}  // namespace fidelis
