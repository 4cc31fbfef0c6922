#include "maintenance/placement/stripe_margin.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <bit>
#include <random>

namespace fidelis {
namespace {

/// Tries every set of lost machines.
int compute_margin_exhaustively(const std::vector<SlotMachines>& slots, uint32_t machine_count) {
  int fewest_fatal_losses = static_cast<int>(machine_count);
  for (uint32_t lost = 0; lost < 1U << machine_count; ++lost) {
    const auto lost_slot_count = std::ranges::count_if(slots, [&](const SlotMachines& slot) {
      return std::ranges::all_of(slot,
                                 [&](uint32_t machine) { return (lost >> machine & 1) != 0; });
    });
    if (lost_slot_count > 3)
      fewest_fatal_losses = std::min(fewest_fatal_losses, std::popcount(lost));
  }
  return fewest_fatal_losses - 1;
}

TEST(StripeMargin, IsThreeWithoutSecondariesAndFourWithThem) {
  EXPECT_EQ(compute_margin(std::vector<SlotMachines>{{1}, {2}, {3}, {4}, {5}}), 3);
  EXPECT_EQ(compute_margin(std::vector<SlotMachines>{{1, 6}, {2, 7}, {3}, {4}, {5}}), 4);
}

TEST(StripeMargin, SecondariesOnEachOthersMachinesAddNothing) {
  EXPECT_EQ(compute_margin(std::vector<SlotMachines>{{1, 2}, {2, 1}, {3}, {4}, {5}}), 3);
}

TEST(StripeMargin, IsNegativeWithFourLostSlots) {
  EXPECT_EQ(compute_margin(std::vector<SlotMachines>{{1}, {2}, {}, {}, {}}), 0);
  EXPECT_EQ(compute_margin(std::vector<SlotMachines>{{1}, {}, {}, {}, {}}), -1);
}

TEST(StripeMargin, EqualsAnExhaustiveSearch) {
  constexpr uint32_t kMachineCount = 10;
  for (uint64_t seed = 0; seed < 500; ++seed) {
    std::mt19937_64 random(seed);
    std::vector<SlotMachines> slots(4 + (random() % 8));
    for (SlotMachines& slot : slots) {
      slot.resize((random() % 12 + 4) / 5);
      std::ranges::generate(slot, [&] { return random() % kMachineCount; });
    }
    ASSERT_EQ(compute_margin(slots), compute_margin_exhaustively(slots, kMachineCount))
        << "seed=" << seed;
  }
}

}  // namespace
}  // namespace fidelis
