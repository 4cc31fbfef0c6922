#pragma once

#include "maintenance/placement/margin_guard.h"
#include "maintenance/placement/node_selection.h"

namespace fidelis {

/// As NodePenalty, for the chunk at `position`.
using MovePenalty = std::function<double(ChunkPosition position, const NodeLoad& node)>;

/// Returns RackLimit::max_cost for a chunk of `present_cost` on `node_id`. A rack move must lower
/// it. A margin move may raise it, but adds no fourth primary to a rack. For a margin that is not
/// promised, it raises none by leaving a full disk, to which the chunk could not return.
RackCost compute_max_rack_cost(const LoadModel& load, TransferReason reason, uint32_t node_id,
                               RackCost present_cost);

/// For a drain, a rack move or a margin move that no single move can serve without lowering a
/// margin: returns the move of `need`'s chunk, followed by the moves that make up for it. They keep
/// the margins of `guard` only when they are published together. Unless the reason is a drain, they
/// reduce the weak secondaries, or else the rack cost, so such groups cannot form a cycle.
/// Returns no moves if it finds none. `load` must hold `stripe`; both are unchanged afterwards.
std::vector<ChunkMove> find_move_group(LoadModel& load, proto::Stripe& stripe,
                                       const ChunkNeed& need, const MarginGuard& guard,
                                       const MovePenalty& penalty);

}  // namespace fidelis
