#include "maintenance/placement/rack_constraints.h"

#include <algorithm>

namespace fidelis {
namespace {

constexpr uint32_t kNoRack = UINT32_MAX;

/// Both chunks of a slot are in one rack.
constexpr RackCost kSharedRackCost = 1 << 15;
/// A fourth slot is wholly within two racks.
constexpr RackCost kExcessPairCost = 1 << 10;
/// The same, counting only the data slots whose primary is in one of the two. When all pairs of
/// that rack are full, this moves the excess to a pair that another rack's slot can leave.
constexpr RackCost kOneSidedPairCost = kMinViolationCost;
/// An outage of a rack with two parity chunks leaves a margin of only 1.
constexpr RackCost kSharedParityCost = 1;

}  // namespace

RackConstraints::RackConstraints(const LoadModel& load, const proto::Stripe& stripe,
                                 const proto::Stripe* recorded_stripe) {
  const StripeCapacity& capacity = load.get_capacity();
  const size_t rack_count = capacity.rack_count;
  if (capacity.labelled_rack_count == 0 || rack_count < 2) return;
  const auto get_rack = [&](const proto::Chunk& chunk) {
    return chunk.node_id() == 0 ? kNoRack : load.get_node(chunk.node_id()).rack_index;
  };
  const auto get_racks = [&](const proto::Slot& slot) {
    return SlotRacks{get_rack(slot.primary()), get_rack(get_chunk(slot, has_secondary(slot)))};
  };
  slots_.reserve(stripe.slots_size());
  for (int index = 0; index < stripe.slots_size(); ++index) {
    const SlotRacks racks = get_racks(stripe.slots(index));
    slots_.push_back({racks, recorded_stripe ? get_racks(recorded_stripe->slots(index)) : racks});
  }
  data_slot_count_ = get_data_slot_count(stripe);
  limits_primaries_ = slots_.size() <= capacity.spread_slot_count;
  separates_parity_ = rack_count >= kParitySlotCount;
  // Each pair takes 3 slots, and each parity chunk counts in `rack_count` - 1 pairs.
  const size_t pair_capacity = kParitySlotCount * (rack_count - 1) * (rack_count - 2) / 2;
  limits_pairs_ = data_slot_count_ <= pair_capacity && has_complete_secondaries(stripe);
}

template <typename Predicate>
uint32_t RackConstraints::count_slots(uint32_t skipped_slot_index, bool is_parity,
                                      Predicate predicate) const {
  const size_t end_index = is_parity ? slots_.size() : data_slot_count_;
  uint32_t slot_count = 0;
  for (size_t index = is_parity ? data_slot_count_ : 0; index < end_index; ++index) {
    slot_count += index != skipped_slot_index && std::ranges::any_of(slots_[index], predicate);
  }
  return slot_count;
}

RackCost RackConstraints::compute_pair_cost(uint32_t slot_index, SlotRacks racks) const {
  const auto is_forward = [&](SlotRacks other) {
    return other.primary == racks.primary && other.secondary == racks.secondary;
  };
  const auto is_backward = [&](SlotRacks other) {
    return is_forward({other.secondary, other.primary});
  };
  const uint32_t parity_count = count_slots(slot_index, /*is_parity=*/true, [&](SlotRacks other) {
    return other.primary == racks.primary || other.primary == racks.secondary;
  });
  const auto is_full = [&](auto predicate) {
    return parity_count + count_slots(slot_index, /*is_parity=*/false, predicate) >=
           kParitySlotCount;
  };
  if (!is_full([&](SlotRacks other) { return is_forward(other) || is_backward(other); })) return 0;
  const bool is_parity = slot_index >= data_slot_count_;
  return kExcessPairCost + (is_full(is_forward) ? kOneSidedPairCost : 0) +
         (is_parity && is_full(is_backward) ? kOneSidedPairCost : 0);
}

RackCost RackConstraints::compute_cost(ChunkPosition position, uint32_t rack_index) const {
  if (slots_.empty() || rack_index == kNoRack) return 0;
  const uint32_t slot_index = position.slot_index;
  const auto has_primary_there = [&](SlotRacks other) { return other.primary == rack_index; };
  const uint32_t parity_count = count_slots(slot_index, /*is_parity=*/true, has_primary_there);
  RackCost cost = 0;
  if (limits_primaries_ && !position.is_secondary &&
      parity_count + count_slots(slot_index, /*is_parity=*/false, has_primary_there) >=
          kParitySlotCount) {
    cost += kExcessPrimaryCost;
  }
  if (slot_index < data_slot_count_) {
    SlotRacks racks = slots_[slot_index][0];
    (position.is_secondary ? racks.secondary : racks.primary) = rack_index;
    if (racks.primary == racks.secondary) return cost + kSharedRackCost;
    if (!limits_pairs_ || racks.primary == kNoRack || racks.secondary == kNoRack) return cost;
    return cost + compute_pair_cost(slot_index, racks);
  }
  if (separates_parity_ && parity_count != 0) cost += kSharedParityCost;
  std::vector<uint32_t> visited_racks = {rack_index, kNoRack};
  for (uint32_t index = 0; limits_pairs_ && index < data_slot_count_; ++index) {
    for (const auto& [primary, secondary] : slots_[index]) {
      if (primary != rack_index && secondary != rack_index) continue;
      const uint32_t other_rack = primary == rack_index ? secondary : primary;
      if (std::ranges::count(visited_racks, other_rack) != 0) continue;
      visited_racks.push_back(other_rack);
      cost += compute_pair_cost(slot_index, {rack_index, other_rack});
    }
  }
  return cost;
}

RackCost RackConstraints::compute_present_cost(ChunkPosition position) const {
  if (slots_.empty()) return 0;
  const SlotRacks racks = slots_[position.slot_index][0];
  return compute_cost(position, position.is_secondary ? racks.secondary : racks.primary);
}

}  // namespace fidelis
