#pragma once

#include <array>
#include <vector>

#include "maintenance/placement/load_model.h"

namespace fidelis {

/// The weighted sum of the violations that one chunk adds to those of its stripe's other chunks. So
/// a move to a lower cost lowers the stripe's sum, and such moves cannot form a cycle.
using RackCost = uint32_t;
/// The cost of a fourth primary in a rack, which exceeds all other costs together.
inline constexpr RackCost kExcessPrimaryCost = 1 << 20;
/// A lower cost is a preference, for which no chunk moves.
inline constexpr RackCost kMinViolationCost = 1 << 5;

/// The rack constraints of one stripe (docs/reference/maintenance.md), apart from those that the
/// cluster has too few racks for. Without labels there are none.
class RackConstraints {
 public:
  /// `load` must know the stripe's nodes. With `recorded_stripe`, each slot also counts at its
  /// locations there, since any of a job's transfers may fail.
  RackConstraints(const LoadModel& load, const proto::Stripe& stripe,
                  const proto::Stripe* recorded_stripe = nullptr);

  RackCost compute_cost(ChunkPosition position, uint32_t rack_index) const;
  /// At the chunk's location in `stripe`; 0 without one.
  RackCost compute_present_cost(ChunkPosition position) const;

 private:
  /// Rack indexes. Both are the same for parity.
  struct SlotRacks {
    uint32_t primary;
    uint32_t secondary;
  };

  template <typename Predicate>
  uint32_t count_slots(uint32_t skipped_slot_index, bool is_parity, Predicate predicate) const;
  /// The cost of one more slot wholly within the two different `racks`.
  RackCost compute_pair_cost(uint32_t slot_index, SlotRacks racks) const;

  /// By slot: as in `stripe`, and as in `recorded_stripe`. Empty without constraints.
  std::vector<std::array<SlotRacks, 2>> slots_;
  uint32_t data_slot_count_ = 0;
  bool limits_primaries_ = false;
  bool limits_pairs_ = false;
  bool separates_parity_ = false;
};

}  // namespace fidelis
