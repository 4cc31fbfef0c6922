#pragma once

#include <numeric>

#include "bench/simulate-maintenance/simulated_cluster.h"

namespace fidelis {

/// Returns sizes that rise evenly from the smallest to `size_ratio` times that.
inline std::vector<uint32_t> make_rack_sizes(uint32_t machine_count, uint32_t rack_count,
                                             double size_ratio) {
  std::vector<uint32_t> sizes;
  const double min_size = 2.0 * machine_count / rack_count / (1 + size_ratio);
  for (uint32_t index = 0; index < rack_count; ++index) {
    sizes.push_back(min_size * std::lerp(1, size_ratio, index / std::max(rack_count - 1.0, 1.0)));
  }
  for (uint32_t index = 0; std::reduce(sizes.begin(), sizes.end()) < machine_count; ++index) {
    ++sizes[index % rack_count];
  }
  return sizes;
}

/// The stripes that the loss of some rack, or of some two racks, leaves unreadable.
struct RackLosses {
  size_t one_rack_stripe_count = 0;
  size_t two_rack_stripe_count = 0;
};

/// Tries every rack and pair on the chunks of the live nodes, without the code of placement. All
/// machines must be in at most 64 labelled racks.
inline RackLosses enumerate_rack_losses(SimulatedCluster& cluster) {
  std::map<std::string, uint64_t> rack_masks;
  for (const auto& [node_id, node] : cluster.nodes) {
    rack_masks.try_emplace(node.rack, uint64_t{1} << rack_masks.size());
  }
  RackLosses losses;
  cluster.visit_stripes([&](const proto::Stripe& stripe) {
    std::vector<uint64_t> slot_masks(get_slot_count(stripe));
    for (const ChunkPosition position : list_chunk_positions(stripe)) {
      const auto node = cluster.nodes.find(get_chunk(stripe, position).node_id());
      if (node == cluster.nodes.end() || !node->second.is_live ||
          (position.is_secondary && get_slot(stripe, position).is_secondary_partial())) {
        continue;
      }
      slot_masks[position.slot_index] |= rack_masks[node->second.rack];
    }
    std::array<bool, 2> is_lost{};
    for (size_t first = 0; first < rack_masks.size(); ++first) {
      for (size_t second = 0; second <= first; ++second) {
        const uint64_t remaining_mask = ~((uint64_t{1} << first) | (uint64_t{1} << second));
        is_lost[first == second ? 0 : 1] |= std::ranges::count_if(slot_masks, [&](uint64_t mask) {
                                              return (mask & remaining_mask) == 0;
                                            }) > kParitySlotCount;
      }
    }
    losses.one_rack_stripe_count += is_lost[0];
    losses.two_rack_stripe_count += is_lost[1];
  });
  return losses;
}

}  // namespace fidelis
