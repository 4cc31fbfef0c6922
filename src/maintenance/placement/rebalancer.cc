#include "maintenance/placement/rebalancer.h"

#include <algorithm>
#include <cmath>

namespace fidelis {
namespace {

/// Deviations from the mean, as fractions of it, at which a node becomes an outlier, and ceases to
/// be.
constexpr double kStartDeviation = 0.08;
constexpr double kEndDeviation = 0.03;
/// Placement itself leaves about a chunk of imbalance in each layout and in the parity, which is
/// not worth rewriting data for.
constexpr double kStartDeviationChunkCount = 3;

struct Pass {
  /// How many more chunks of the same scan the source must hold than the target.
  double min_scan_gap = -HUGE_VAL;
  /// A move must also even out the chunk's ChunkClass.
  bool keeps_classes_even = true;
};
/// The last pass, which accepts any move, is repeated while it finds one.
constexpr std::array kPasses = {Pass{3.5}, Pass{2.5}, Pass{1.5},
                                Pass{0.5}, Pass{},    Pass{.keeps_classes_even = false}};

}  // namespace

void Rebalancer::update_state(const LoadModel& load, const SlowDisks& slow_disks) {
  if (!cursor_ && !std::exchange(is_run_allowed_, false)) return;
  const double mean_bytes = load.compute_mean_stored_bytes();
  const double start_bytes = std::max(
      kStartDeviation * mean_bytes, kStartDeviationChunkCount * load.compute_typical_chunk_bytes());
  for (const NodeLoad& node : load.get_nodes()) {
    const double deviation_bytes = std::abs(node.stored_bytes - mean_bytes);
    if (!node.accepts_chunks || slow_disks.is_excluded_from_rebalancing(node.node_id) ||
        deviation_bytes <= kEndDeviation * mean_bytes) {
      outlier_node_ids_.erase(node.node_id);
    } else if (deviation_bytes > start_bytes) {
      outlier_node_ids_.insert(node.node_id);
    }
  }
  if (outlier_node_ids_.empty()) {
    cursor_.reset();
  } else if (!cursor_) {
    cursor_ = StripeId{};
    pass_index_ = 0;
  }
}

void Rebalancer::finish_pass() {
  const bool is_last_pass = pass_index_ + 1 == kPasses.size();
  const bool is_exhausted = !std::exchange(has_moved_in_pass_, false) && is_last_pass;
  cursor_ = is_exhausted ? std::nullopt : std::optional(StripeId{});
  if (is_exhausted) outlier_node_ids_.clear();
  if (!is_last_pass) ++pass_index_;
}

void Rebalancer::plan_moves(const LoadModel& load, const SlowDisks& slow_disks,
                            JobPlanner& planner) {
  const double mean_bytes = load.compute_mean_stored_bytes();
  const Pass& pass = kPasses[pass_index_];
  const proto::Stripe& stripe = planner.get_planned_stripe();
  for (const ChunkPosition position : list_chunk_positions(stripe)) {
    const auto size_bytes = static_cast<double>(get_chunk(stripe, position).size_bytes());
    const uint32_t source_index = load.get_node_index(get_chunk(stripe, position).node_id());
    // Both ends must come nearer to the mean, so no chunk ever moves back.
    if (load.get_nodes()[source_index].stored_bytes - size_bytes / 2 <= mean_bytes) continue;
    const auto get_class_bytes = [chunk_class =
                                      get_chunk_class(stripe, position)](const NodeLoad& node) {
      return node.class_bytes[chunk_class];
    };
    const double mean_class_bytes = load.compute_mean(get_class_bytes);
    if (pass.keeps_classes_even &&
        get_class_bytes(load.get_nodes()[source_index]) <= mean_class_bytes) {
      continue;
    }
    const std::vector<double> scan_bytes = load.compute_scan_bytes(stripe, position);
    const bool is_scanned = get_slot(stripe, position).kind() != proto::SLOT_KIND_PARITY;
    const bool is_source_outlier =
        outlier_node_ids_.contains(load.get_nodes()[source_index].node_id);
    planner.add_transfer({position, TransferReason::kRebalance}, [&](const NodeLoad& target) {
      if (target.stored_bytes + size_bytes / 2 >= mean_bytes ||
          slow_disks.is_excluded_from_rebalancing(target.node_id))
        return kExcludedPenalty;
      const uint32_t target_index = load.get_node_index(target.node_id);
      const double scan_gap =
          is_scanned ? (scan_bytes[source_index] - scan_bytes[target_index]) / size_bytes : 1;
      const bool is_eligible =
          (is_source_outlier || outlier_node_ids_.contains(target.node_id)) &&
          target_index != source_index && scan_gap >= pass.min_scan_gap &&
          (!pass.keeps_classes_even || get_class_bytes(target) + size_bytes / 2 < mean_class_bytes);
      return is_eligible ? 0 : kExcludedPenalty;
    });
  }
  has_moved_in_pass_ |= !planner.get_job().transfers.empty();
}

}  // namespace fidelis
