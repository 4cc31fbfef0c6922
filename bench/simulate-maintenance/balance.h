#pragma once

#include "bench/simulate-maintenance/simulated_cluster.h"

namespace fidelis {

/// Computed from the stripe records, not from the load model that placement uses.
struct Balance {
  /// The busiest node's bytes ÷ the mean, averaged over 200 positions, and over the sample groups.
  double region_imbalance = 0;
  double sample_imbalance = 0;
  /// The largest deviation of a disk from the mean, as a fraction of the mean.
  double disk_deviation = 0;
  /// The busiest node's bytes of one layout ÷ the mean, which bounds concurrent scans' throughput.
  double position_layout_imbalance = 0;
  double sample_layout_imbalance = 0;
};

/// Covers the nodes that are live and not drained.
inline Balance measure_balance(SimulatedCluster& cluster) {
  // The batches end at different positions.
  constexpr uint64_t kProbedLength = SimulatedCluster::kGenomeLength * 9 / 10;
  constexpr uint64_t kProbeDistance = kProbedLength / 200;
  using ScanBytes = std::map<std::pair<uint64_t, uint32_t>, std::map<uint32_t, double>>;
  ScanBytes regions;
  ScanBytes samples;
  std::map<uint32_t, double> disks;
  std::map<bool, std::map<uint32_t, double>> layouts;
  for (const auto& [node_id, node] : cluster.nodes) {
    if (node.is_live && !node.is_drained) disks[node_id] = 0;
  }
  const auto node_count = static_cast<double>(disks.size());
  cluster.visit_stripes([&](const proto::Stripe& stripe) {
    for (const ChunkPosition position : list_chunk_positions(stripe)) {
      const proto::Slot& slot = get_slot(stripe, position);
      const proto::Chunk& chunk = get_chunk(stripe, position);
      disks[chunk.node_id()] += chunk.size_bytes();
      if (slot.kind() != proto::SLOT_KIND_TILE) continue;
      layouts[position.is_secondary][chunk.node_id()] += chunk.size_bytes();
      if (!position.is_secondary) {
        samples[{stripe.attempt_id(), slot.sample_group_index()}][chunk.node_id()] +=
            chunk.size_bytes();
        continue;
      }
      const uint64_t start = slot.intervals(0).start();
      const uint64_t end = std::min(slot.intervals(0).end(), kProbedLength);
      for (uint64_t probe = (start + kProbeDistance - 1) / kProbeDistance;
           probe * kProbeDistance < end; ++probe) {
        regions[{probe, 0}][chunk.node_id()] +=
            chunk.size_bytes() / static_cast<double>(slot.intervals(0).end() - start);
      }
    }
  });
  const auto compute_ratios = [&](const std::map<uint32_t, double>& node_bytes) {
    std::vector<double> ratios;
    double sum = 0;
    for (const auto& [node_id, bytes] : node_bytes) sum += ratios.emplace_back(bytes);
    for (double& ratio : ratios) ratio *= node_count / sum;
    return std::ranges::minmax(ratios);
  };
  const auto compute_imbalance = [&](const ScanBytes& scans) {
    double sum = 0;
    for (const auto& [key, node_bytes] : scans) sum += compute_ratios(node_bytes).max;
    return sum / static_cast<double>(scans.size());
  };
  const auto [emptiest, fullest] = compute_ratios(disks);
  return {compute_imbalance(regions), compute_imbalance(samples),
          std::max(1 - emptiest, fullest - 1), compute_ratios(layouts[true]).max,
          compute_ratios(layouts[false]).max};
}

}  // namespace fidelis
