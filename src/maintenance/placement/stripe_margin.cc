#include "maintenance/placement/stripe_margin.h"

#include <algorithm>
#include <bit>

#include "fidelis/check.h"
#include "reed_solomon/reed_solomon.h"

namespace fidelis {
namespace {

constexpr int kMaxMachineCount = 64;

/// Returns the size of the smallest superset of `lost_machines` that covers `slot_count` of
/// `slot_masks`, or `upper_bound` if that is smaller.
int find_smallest_cover(std::span<const uint64_t> slot_masks, size_t slot_count,
                        uint64_t lost_machines, int upper_bound) {
  if (slot_count == 0) return std::popcount(lost_machines);
  for (size_t index = 0; index + slot_count <= slot_masks.size(); ++index) {
    const uint64_t extended = lost_machines | slot_masks[index];
    if (std::popcount(extended) >= upper_bound) continue;
    upper_bound =
        find_smallest_cover(slot_masks.subspan(index + 1), slot_count - 1, extended, upper_bound);
  }
  return upper_bound;
}

}  // namespace

int compute_margin(std::span<const SlotMachines> slots) {
  FIDELIS_CHECK(slots.size() > kParitySlotCount);
  std::vector<uint32_t> machines;
  std::vector<uint64_t> slot_masks;
  for (const SlotMachines& slot : slots) {
    uint64_t mask = 0;
    for (const uint32_t machine : slot) {
      const auto bit_index = std::ranges::find(machines, machine) - machines.begin();
      if (bit_index == std::ssize(machines)) machines.push_back(machine);
      FIDELIS_CHECK(bit_index < kMaxMachineCount);
      mask |= uint64_t{1} << bit_index;
    }
    slot_masks.push_back(mask);
  }
  // With the cheapest slots first, the first cover found prunes most of the search.
  std::ranges::sort(slot_masks, {}, [](uint64_t mask) { return std::popcount(mask); });
  return find_smallest_cover(slot_masks, kParitySlotCount + 1, 0, kMaxMachineCount + 1) - 1;
}

}  // namespace fidelis
