#include "maintenance/placement/copy_adoption.h"

#include <algorithm>

#include "maintenance/placement/node_selection.h"

namespace fidelis {
namespace {

class AdoptionSearch {
 public:
  AdoptionSearch(const LoadModel& load, const proto::Stripe& stripe,
                 const StripeAssessment& assessment)
      : load_(load),
        stripe_(stripe),
        assessment_(assessment),
        guard_(load, stripe, assessment),
        recorded_margins_(guard_.compute_margins({})),
        weak_secondary_count_(find_weak_secondaries(load, stripe).size()) {}

  std::vector<ChunkMove> find_moves() const {
    std::vector<ChunkMove> all_moves;
    for (const ChunkCopy& copy : assessment_.surplus_copies) {
      if (std::ranges::count(all_moves, copy.position, &ChunkMove::position) == 0)
        all_moves.push_back({copy.position, copy.node_id});
    }
    // Together, the copies of a machine that has returned restore the former placement.
    if (all_moves.size() > 1 && improves_stripe(all_moves)) return all_moves;
    for (const ChunkCopy& copy : assessment_.surplus_copies) {
      const ChunkMove move{copy.position, copy.node_id};
      if (improves_stripe(std::array{move})) return {move};
    }
    return {};
  }

 private:
  /// No other kind of move reverses such moves, so they form no cycle with those.
  bool improves_stripe(std::span<const ChunkMove> moves) const {
    if (!keeps_chunks_separate(load_, stripe_, moves)) return false;
    const StripeMargins margins = guard_.compute_margins(moves);
    if (margins.machine_margin < recorded_margins_.machine_margin ||
        margins.rack_margin < recorded_margins_.rack_margin) {
      return false;
    }
    const bool raises_rack_margin = margins.rack_margin > recorded_margins_.rack_margin;
    const int promised_rack_margin =
        load_.get_capacity().get_promised_rack_margin(has_complete_secondaries(stripe_));
    if (raises_rack_margin && recorded_margins_.rack_margin < promised_rack_margin) return true;
    const bool raises_machine_margin = margins.machine_margin > recorded_margins_.machine_margin;
    // An erasure gives up all that is not promised to move a chunk off a full disk.
    if (assessment_.needs_erasure()) return raises_machine_margin && load_.promises_four_losses();

    proto::Stripe stripe = stripe_;
    int64_t rack_cost_change = 0;
    for (const auto [position, node_id] : moves) {
      const RackConstraints constraints(load_, stripe);
      rack_cost_change += constraints.compute_cost(position, load_.get_node(node_id).rack_index);
      rack_cost_change -= constraints.compute_present_cost(position);
      get_mutable_chunk(stripe, position).set_node_id(node_id);
    }
    const size_t weak_count = find_weak_secondaries(load_, stripe).size();
    if (weak_count > weak_secondary_count_) return false;
    return raises_machine_margin || raises_rack_margin ||
           (weak_count < weak_secondary_count_ && rack_cost_change <= 0) ||
           rack_cost_change <= -int64_t{kMinViolationCost};
  }

  const LoadModel& load_;
  const proto::Stripe& stripe_;
  const StripeAssessment& assessment_;
  const MarginGuard guard_;
  const StripeMargins recorded_margins_;
  const size_t weak_secondary_count_;
};

}  // namespace

bool keeps_chunks_separate(const LoadModel& load, const proto::Stripe& stripe,
                           std::span<const ChunkMove> moves) {
  const auto get_node_id = [&](ChunkPosition position) {
    const auto move = std::ranges::find(moves, position, &ChunkMove::position);
    return move == moves.end() ? get_chunk(stripe, position).node_id() : move->node_id;
  };
  for (const auto [position, node_id] : moves) {
    for (const ChunkPosition other : list_chunk_positions(stripe)) {
      const bool must_differ = other == position.get_counterpart() ||
                               (other != position && !other.is_secondary && !position.is_secondary);
      if (must_differ && get_node_id(other) != 0 &&
          load.get_node(get_node_id(other)).machine_index == load.get_node(node_id).machine_index) {
        return false;
      }
    }
  }
  return true;
}

std::vector<ChunkMove> find_adoptions(const LoadModel& load, const proto::Stripe& stripe,
                                      const StripeAssessment& assessment) {
  if (assessment.surplus_copies.empty()) return {};
  return AdoptionSearch(load, stripe, assessment).find_moves();
}

}  // namespace fidelis
