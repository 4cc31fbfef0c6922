#include "maintenance/placement/move_group.h"

#include <algorithm>

namespace fidelis {
namespace {

/// Bounds the time for a stripe whose constraints cannot hold.
constexpr size_t kMaxFirstTargetCount = 8;

class MoveGroupSearch {
 public:
  MoveGroupSearch(LoadModel& load, proto::Stripe& stripe, const ChunkNeed& need,
                  const MarginGuard& guard, const MovePenalty& penalty)
      : load_(load),
        stripe_(stripe),
        need_(need),
        guard_(guard),
        penalty_(penalty),
        weak_secondary_count_(find_weak_secondaries(load, stripe).size()) {}

  std::vector<ChunkMove> find_moves() {
    std::set<uint32_t> tried_machines;
    const auto is_untried = [&](NodeChoice choice) {
      return !tried_machines.contains(load_.get_node(choice.node_id).machine_index);
    };
    while (tried_machines.size() < kMaxFirstTargetCount &&
           add_move(need_.position, need_.reason, is_untried)) {
      tried_machines.insert(load_.get_node(moves_[0].node_id).machine_index);
      while (!is_complete() && add_compensating_move()) {
      }
      std::vector<ChunkMove> moves = is_complete() ? moves_ : std::vector<ChunkMove>();
      revert_moves();
      if (!moves.empty()) return moves;
    }
    return {};
  }

 private:
  bool is_complete() const {
    const auto shares_machine_with_counterpart = [&](ChunkMove move) {
      const uint32_t node_id = get_chunk(stripe_, move.position.get_counterpart()).node_id();
      return node_id != 0 &&
             load_.get_node(node_id).machine_index == load_.get_node(move.node_id).machine_index;
    };
    const size_t weak_count = find_weak_secondaries(load_, stripe_).size();
    const bool is_progress = need_.reason == TransferReason::kDrain ||
                             weak_count < weak_secondary_count_ || rack_cost_change_ < 0;
    return is_progress && weak_count <= weak_secondary_count_ &&
           std::ranges::none_of(moves_, shares_machine_with_counterpart) &&
           guard_.keeps_margins(moves_);
  }

  bool add_compensating_move() {
    const auto is_strong = [](NodeChoice choice) { return !choice.reduces_margin; };
    const auto try_position = [&](ChunkPosition position, TransferReason reason) {
      return std::ranges::count(moves_, position, &ChunkMove::position) == 0 &&
             add_move(position, reason, is_strong);
    };
    for (const ChunkPosition position : find_weak_chunks(load_, stripe_)) {
      if (try_position(position, TransferReason::kMargin)) return true;
    }
    const RackConstraints constraints(load_, stripe_);
    return std::ranges::any_of(list_chunk_positions(stripe_), [&](ChunkPosition position) {
      return constraints.compute_present_cost(position) >= kMinViolationCost &&
             try_position(position, TransferReason::kRack);
    });
  }

  /// Returns false, and changes nothing, without an eligible node.
  bool add_move(ChunkPosition position, TransferReason reason, const NodeFilter& is_eligible) {
    const uint32_t former_node_id = get_chunk(stripe_, position).node_id();
    const RackCost former_cost = RackConstraints(load_, stripe_).compute_present_cost(position);
    if (former_node_id == 0 || (reason == TransferReason::kRack && former_cost == 0)) return false;
    load_.move_chunk(stripe_, position, 0);
    const auto choice = select_node(
        load_, stripe_, position,
        [&](const NodeLoad& node) {
          return node.node_id == former_node_id ? kExcludedPenalty : penalty_(position, node);
        },
        {.max_cost = compute_max_rack_cost(load_, reason, former_node_id, former_cost)},
        is_eligible);
    load_.move_chunk(stripe_, position, choice ? choice->node_id : former_node_id);
    if (!choice) return false;
    moves_.push_back({position, choice->node_id});
    inverse_moves_.push_back({position, former_node_id});
    rack_cost_change_ += RackConstraints(load_, stripe_).compute_present_cost(position);
    rack_cost_change_ -= former_cost;
    return true;
  }

  void revert_moves() {
    for (const ChunkMove move : std::exchange(inverse_moves_, {})) {
      load_.move_chunk(stripe_, move.position, move.node_id);
    }
    moves_.clear();
    rack_cost_change_ = 0;
  }

  LoadModel& load_;
  proto::Stripe& stripe_;
  const ChunkNeed& need_;
  const MarginGuard& guard_;
  const MovePenalty& penalty_;
  /// Before any move.
  const size_t weak_secondary_count_;
  std::vector<ChunkMove> moves_;
  std::vector<ChunkMove> inverse_moves_;
  int64_t rack_cost_change_ = 0;
};

}  // namespace

RackCost compute_max_rack_cost(const LoadModel& load, TransferReason reason, uint32_t node_id,
                               RackCost present_cost) {
  if (reason < TransferReason::kRack) return RackLimit().max_cost;
  if (reason == TransferReason::kRack) return present_cost - 1;
  const bool may_raise_cost =
      reason == TransferReason::kMargin &&
      (load.promises_four_losses() || load.get_node(node_id).accepts_chunks);
  return may_raise_cost ? present_cost | (kExcessPrimaryCost - 1) : present_cost;
}

std::vector<ChunkMove> find_move_group(LoadModel& load, proto::Stripe& stripe,
                                       const ChunkNeed& need, const MarginGuard& guard,
                                       const MovePenalty& penalty) {
  return MoveGroupSearch(load, stripe, need, guard, penalty).find_moves();
}

}  // namespace fidelis
