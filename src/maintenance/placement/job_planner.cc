#include "maintenance/placement/job_planner.h"

#include <algorithm>

namespace fidelis {
namespace {

/// A transfer that is not urgent waits for a busy node that is better than every idle one by more
/// than this. So a replaced disk is refilled directly, and not by a later rebalancing.
constexpr double kBusyPenalty = 0.5;
/// A node that already holds an intact copy needs no transfer.
constexpr double kAdoptionPenalty = -kFallbackPenalty / 2;

}  // namespace

JobPlanner::JobPlanner(proto::Stripe stripe, int64_t revision, const StripeAssessment& assessment,
                       LoadModel& load, TransferLimiter& limiter,
                       const MachineExclusions& exclusions)
    : assessment_(assessment),
      load_(load),
      limiter_(limiter),
      exclusions_(exclusions),
      planned_stripe_(std::move(stripe)),
      job_{.stripe = planned_stripe_,
           .revision = revision,
           .readable_stripe = planned_stripe_,
           .tombstones = assessment.tombstones} {
  for (const auto& [position, node_id] : assessment.substitute_node_ids) {
    get_mutable_chunk(job_.readable_stripe, position).set_node_id(node_id);
  }
}

void JobPlanner::add_transfer(const ChunkNeed& need, const NodePenalty& penalty) {
  const bool has_slot_transfer = std::ranges::any_of(job_.transfers, [&](const Transfer& transfer) {
    return transfer.position.slot_index == need.position.slot_index;
  });
  const std::optional<uint32_t> source_node_id = find_source(need.position);
  if (has_slot_transfer || !source_node_id) return;
  if (need.reason == TransferReason::kUpgrade) return add_upgrade(need.position);
  RackLimit rack_limit{.recorded_stripe = &job_.stripe};
  if (need.reason >= TransferReason::kRack) {
    rack_limit.max_cost =
        RackConstraints(load_, planned_stripe_).compute_present_cost(need.position);
  }
  if (need.reason == TransferReason::kRack) {
    if (!job_.transfers.empty()) return;
    --rack_limit.max_cost;
  }
  if (limiter_.is_cluster_busy(need.reason) ||
      limiter_.is_source_busy(need.reason, *source_node_id, need.is_demanded)) {
    is_limited_ = true;
    return;
  }
  const uint32_t recorded_node_id = get_chunk(planned_stripe_, need.position).node_id();
  load_.move_chunk(planned_stripe_, need.position, 0);
  const std::optional<uint32_t> target_node_id = select_target(need, penalty, rack_limit);
  load_.move_chunk(planned_stripe_, need.position, target_node_id.value_or(recorded_node_id));
  if (!target_node_id) return;

  const uint32_t secondary_node_id = get_slot(job_.stripe, need.position).secondary().node_id();
  job_.transfers.push_back({.position = need.position,
                            .reason = need.reason,
                            .target_node_id = *target_node_id,
                            .source_node_id = *source_node_id,
                            .displaces_secondary = !need.position.is_secondary &&
                                                   secondary_node_id != 0 &&
                                                   get_machine_index(secondary_node_id) ==
                                                       get_machine_index(*target_node_id),
                            .is_demanded = need.is_demanded});
  limiter_.add_transfer(job_.transfers.back());
}

void JobPlanner::add_upgrade(ChunkPosition position) {
  const proto::Slot& slot = get_slot(job_.stripe, position);
  const Transfer transfer{.position = position,
                          .reason = TransferReason::kUpgrade,
                          .target_node_id = slot.secondary().node_id(),
                          .source_node_id = slot.primary().node_id()};
  if (!can_store_bytes(load_.get_node(transfer.target_node_id), slot.secondary().size_bytes()))
    return;
  if (limiter_.is_cluster_busy(transfer.reason) ||
      limiter_.is_source_busy(transfer.reason, transfer.source_node_id) ||
      limiter_.is_target_busy(transfer.target_node_id)) {
    is_limited_ = true;
    return;
  }
  job_.transfers.push_back(transfer);
  limiter_.add_transfer(transfer);
}

void JobPlanner::add_slow_disk_move(const ChunkNeed& need, bool uses_primary,
                                    const NodePenalty& penalty) {
  proto::Chunk& chunk = get_mutable_chunk(job_.readable_stripe, need.position);
  const uint32_t node_id = chunk.node_id();
  const size_t transfer_count = job_.transfers.size();
  if (uses_primary) chunk.set_node_id(0);
  add_transfer(need, penalty);
  if (job_.transfers.size() == transfer_count) chunk.set_node_id(node_id);
}

void JobPlanner::add_erasure() {
  if (assessment_.lacks_primary() || !job_.transfers.empty()) return;
  for (uint32_t slot_index = 0; slot_index < get_slot_count(job_.stripe); ++slot_index) {
    const proto::Chunk& chunk = get_chunk(job_.stripe, slot_index, false);
    if (can_store_bytes(load_.get_node(chunk.node_id()), chunk.size_bytes())) continue;
    // The target holds both versions for a while.
    add_transfer({{slot_index, false}, TransferReason::kDrain}, [&](const NodeLoad& node) {
      return can_store_bytes(node, 2 * chunk.size_bytes()) ? 0 : kExcludedPenalty;
    });
  }
  // Without any target the erasure is tried anyway, since it may not rewrite those slots.
  if (is_limited_ || !job_.transfers.empty()) return;

  const auto get_failure_count = [&](const proto::Slot& slot) {
    return exclusions_.get_failure_count(get_machine_index(slot.primary().node_id()));
  };
  const unsigned min_failure_count =
      get_failure_count(*std::ranges::min_element(job_.stripe.slots(), {}, get_failure_count));
  for (const proto::Slot& slot : job_.stripe.slots()) {
    if (get_failure_count(slot) != min_failure_count ||
        limiter_.is_cluster_busy(TransferReason::kErasure) ||
        limiter_.is_source_busy(TransferReason::kErasure, 0) ||
        limiter_.is_target_busy(slot.primary().node_id()))
      continue;
    job_.transfers.push_back(
        {.reason = TransferReason::kErasure, .target_node_id = slot.primary().node_id()});
    limiter_.add_transfer(job_.transfers.back());
    return;
  }
  is_limited_ = true;
}

std::optional<uint32_t> JobPlanner::find_source(ChunkPosition position) const {
  const proto::Stripe& stripe = job_.readable_stripe;
  const auto find_slot_source = [](const proto::Slot& slot) {
    const bool uses_secondary = slot.primary().node_id() == 0 && has_complete_secondary(slot);
    return get_chunk(slot, uses_secondary).node_id();
  };
  if (const uint32_t node_id = get_chunk(stripe, position).node_id()) return node_id;
  if (const uint32_t node_id = find_slot_source(get_slot(stripe, position))) return node_id;
  // A secondary waits for its primary, which saves a second decode from parity.
  if (position.is_secondary ||
      std::ranges::count_if(stripe.slots(), find_slot_source) < get_data_slot_count(stripe)) {
    return std::nullopt;
  }
  return 0;
}

std::optional<uint32_t> JobPlanner::select_target(const ChunkNeed& need, const NodePenalty& penalty,
                                                  RackLimit rack_limit) {
  const bool is_repair = need.reason == TransferReason::kRepair;
  const bool has_reduced_margin =
      is_repair && assessment_.margin < static_cast<int>(kParitySlotCount);
  const bool is_optional = need.reason >= TransferReason::kMargin;
  const auto substitute = assessment_.substitute_node_ids.find(need.position);
  const uint32_t holder_node_id =
      substitute == assessment_.substitute_node_ids.end() ? 0 : substitute->second;
  const auto compute_cost = [&](const NodeLoad& node) {
    if (!need.position.is_secondary && is_vacated_machine(node.machine_index)) {
      return kExcludedPenalty;
    }
    double cost = penalty ? penalty(node) : 0;
    // A transfer would overwrite that copy.
    for (const ChunkCopy& copy : assessment_.foreign_copies) {
      if (copy.node_id != node.node_id || copy.position != need.position) continue;
      cost += need.reason >= TransferReason::kRack ? kExcludedPenalty : 2 * kFallbackPenalty;
    }
    cost += 2 * kFallbackPenalty * exclusions_.get_failure_count(node.machine_index);
    if (node.node_id == holder_node_id) return cost + kAdoptionPenalty;
    if (!limiter_.is_target_busy(node.node_id)) return cost;
    return cost + (has_reduced_margin || need.is_demanded ? kFallbackPenalty : kBusyPenalty);
  };
  // No cost outweighs the margin, so an exclusion must be a filter. An optional move that would
  // reduce the margin is dropped, and needs none.
  auto choice = select_node(
      load_, planned_stripe_, need.position,
      [&](const NodeLoad& node) {
        const bool is_excluded =
            !is_optional && exclusions_.get_failure_count(node.machine_index) != 0;
        return is_excluded ? kExcludedPenalty : compute_cost(node);
      },
      rack_limit);
  if (!choice && !is_optional)
    choice = select_node(load_, planned_stripe_, need.position, compute_cost, rack_limit);
  if (!choice || (is_optional && choice->reduces_margin)) return std::nullopt;
  if (!limiter_.is_target_busy(choice->node_id)) return choice->node_id;
  is_limited_ = true;
  return std::nullopt;
}

bool JobPlanner::can_store_bytes(const NodeLoad& node, uint64_t size_bytes) const {
  return node.accepts_chunks && node.available_bytes > size_bytes &&
         !exclusions_.is_unwritable(node.machine_index);
}

/// If the transfer that leaves a machine fails, the record keeps its primary there.
bool JobPlanner::is_vacated_machine(uint32_t machine_index) const {
  return std::ranges::any_of(job_.transfers, [&](const Transfer& transfer) {
    const uint32_t node_id = get_chunk(job_.stripe, transfer.position).node_id();
    return !transfer.position.is_secondary && node_id != 0 &&
           get_machine_index(node_id) == machine_index;
  });
}

uint32_t JobPlanner::get_machine_index(uint32_t node_id) const {
  return load_.get_node(node_id).machine_index;
}

}  // namespace fidelis
