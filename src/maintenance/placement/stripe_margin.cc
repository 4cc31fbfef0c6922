#include "maintenance/placement/stripe_margin.h"

#include <algorithm>
#include <array>
#include <bit>

#include "fidelis/check.h"
#include "reed_solomon/reed_solomon.h"

namespace fidelis {
namespace {

constexpr int kMaxMachineCount = 64;

/// The machines of a slot, and those of its alternative.
using SlotMasks = std::array<uint64_t, 2>;

/// Returns the size of the smallest superset of `lost_machines` that covers a mask of `slot_count`
/// of `slot_masks`, or `upper_bound` if that is smaller.
int find_smallest_cover(std::span<const SlotMasks> slot_masks, size_t slot_count,
                        uint64_t lost_machines, int upper_bound) {
  if (slot_count == 0) return std::popcount(lost_machines);
  for (size_t index = 0; index + slot_count <= slot_masks.size(); ++index) {
    const SlotMasks& masks = slot_masks[index];
    for (const uint64_t mask : std::span(masks).first(masks[0] == masks[1] ? 1 : 2)) {
      const uint64_t extended = lost_machines | mask;
      if (std::popcount(extended) >= upper_bound) continue;
      upper_bound =
          find_smallest_cover(slot_masks.subspan(index + 1), slot_count - 1, extended, upper_bound);
    }
  }
  return upper_bound;
}

}  // namespace

int compute_margin(std::span<const SlotMachines> slots,
                   std::span<const SlotMachines> alternative_slots) {
  FIDELIS_CHECK(slots.size() > kParitySlotCount);
  std::vector<uint32_t> machines;
  const auto make_mask = [&](const SlotMachines& slot) {
    uint64_t mask = 0;
    for (const uint32_t machine : slot) {
      const auto bit_index = std::ranges::find(machines, machine) - machines.begin();
      if (bit_index == std::ssize(machines)) machines.push_back(machine);
      FIDELIS_CHECK(bit_index < kMaxMachineCount);
      mask |= uint64_t{1} << bit_index;
    }
    return mask;
  };
  std::vector<SlotMasks> slot_masks;
  for (size_t index = 0; index < slots.size(); ++index) {
    const uint64_t mask = make_mask(slots[index]);
    slot_masks.push_back(
        {mask, alternative_slots.empty() ? mask : make_mask(alternative_slots[index])});
  }
  // With the cheapest slots first, the first cover found prunes most of the search.
  std::ranges::sort(slot_masks, {}, [](SlotMasks masks) { return std::popcount(masks[0]); });
  return find_smallest_cover(slot_masks, kParitySlotCount + 1, 0, kMaxMachineCount + 1) - 1;
}

}  // namespace fidelis
