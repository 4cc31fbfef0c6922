#include "maintenance/placement/job_planner.h"

#include <algorithm>
#include <climits>

#include "maintenance/placement/copy_adoption.h"

namespace fidelis {
namespace {

/// A transfer that is not urgent waits for a busy node that is better than every idle one by more
/// than this. So a replaced disk is refilled directly, and not by a later rebalancing.
constexpr double kBusyPenalty = 0.5;
/// A node that already holds an intact copy needs no transfer.
constexpr double kAdoptionPenalty = -kFallbackPenalty / 2;
/// How often a drain retries the only machines that keep the margins before it takes another.
constexpr unsigned kMaxDrainRetryCount = 4;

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
    if (assessment.omits_absent_primaries && !position.is_secondary) {
      job_.omitted_slot_indexes.insert(position.slot_index);
    }
  }
}

void JobPlanner::add_transfer(const ChunkNeed& need, const NodePenalty& penalty) {
  const bool has_slot_transfer = std::ranges::any_of(job_.transfers, [&](const Transfer& transfer) {
    return transfer.position.slot_index == need.position.slot_index;
  });
  const std::optional<uint32_t> source_node_id = find_source(need.position);
  if (has_slot_transfer || !source_node_id || !job_.dependent_transfers.empty()) return;
  if (need.reason == TransferReason::kUpgrade) return add_upgrade(need.position);
  if (need.reason == TransferReason::kRack && !job_.transfers.empty()) return;
  // An earlier move of this job may have served the need, or wait only for the limits.
  if (need.reason == TransferReason::kMargin &&
      ((is_limited_ && !need.position.is_secondary) ||
       std::ranges::count(find_weak_chunks(load_, planned_stripe_), need.position) == 0)) {
    return;
  }
  if (limiter_.is_cluster_busy(need.reason) ||
      limiter_.is_source_busy(need.reason, *source_node_id, need.is_demanded)) {
    is_limited_ = true;
    return;
  }
  const std::vector<ChunkMove> moves = select_moves(need, penalty);
  if (moves.empty()) {
    lacks_drain_target_ |=
        (need.reason == TransferReason::kDrain || need.has_drained_node) && job_.transfers.empty();
    return;
  }
  if (limiter_.is_target_busy(moves[0].node_id)) {
    is_limited_ = true;
    return;
  }
  add_moves(need, moves);
}

void JobPlanner::add_moves(const ChunkNeed& need, std::span<const ChunkMove> moves) {
  const auto [position, target_node_id] = moves[0];
  const uint32_t secondary_node_id = get_slot(job_.stripe, position).secondary().node_id();
  const bool moves_secondary = std::ranges::count(moves, ChunkPosition{position.slot_index, true},
                                                  &ChunkMove::position) != 0;
  job_.transfers.push_back({.position = position,
                            .reason = need.reason,
                            .target_node_id = target_node_id,
                            .source_node_id = find_source(position).value_or(0),
                            .displaces_secondary = !moves_secondary && secondary_node_id != 0 &&
                                                   get_machine_index(secondary_node_id) ==
                                                       get_machine_index(target_node_id),
                            .is_demanded = need.is_demanded});
  limiter_.add_transfer(job_.transfers.back());
  if (need.reason >= TransferReason::kDrain) get_margin_guard().add_move(moves[0]);
  for (const ChunkMove move : moves) load_.move_chunk(planned_stripe_, move.position, move.node_id);
  for (const ChunkMove move : moves.subspan(1)) {
    job_.dependent_transfers.push_back(
        {.position = move.position,
         .reason = need.reason,
         .target_node_id = move.node_id,
         .source_node_id = get_chunk(job_.stripe, move.position).node_id()});
  }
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
  if ((assessment_.lacks_primary() && !assessment_.omits_absent_primaries) ||
      !job_.transfers.empty())
    return;
  for (const ChunkPosition position : list_chunk_positions(job_.stripe)) {
    const proto::Chunk& chunk = get_chunk(job_.stripe, position);
    if (!is_replaced_before_publication(position) ||
        can_store_bytes(load_.get_node(chunk.node_id()), chunk.size_bytes())) {
      continue;
    }
    // The target holds both versions for a while.
    add_transfer({position, TransferReason::kDrain}, [&](const NodeLoad& node) {
      return can_store_bytes(node, 2 * chunk.size_bytes()) ? 0 : kExcludedPenalty;
    });
  }
  // Without any target the erasure is tried anyway, since it may not rewrite those slots.
  if (is_limited_ || !job_.transfers.empty()) return;

  std::vector<uint32_t> worker_node_ids;
  for (uint32_t slot_index = 0; slot_index < get_slot_count(job_.stripe); ++slot_index) {
    if (job_.omitted_slot_indexes.contains(slot_index)) continue;
    worker_node_ids.push_back(get_chunk(job_.stripe, slot_index, false).node_id());
  }
  const auto get_failure_count = [&](uint32_t node_id) {
    return exclusions_.get_failure_count(get_machine_index(node_id));
  };
  const unsigned min_failure_count =
      get_failure_count(std::ranges::min(worker_node_ids, {}, get_failure_count));
  for (const uint32_t node_id : worker_node_ids) {
    if (get_failure_count(node_id) != min_failure_count ||
        limiter_.is_cluster_busy(TransferReason::kErasure) ||
        limiter_.is_source_busy(TransferReason::kErasure, 0) || limiter_.is_target_busy(node_id))
      continue;
    job_.transfers.push_back({.reason = TransferReason::kErasure, .target_node_id = node_id});
    limiter_.add_transfer(job_.transfers.back());
    return add_erased_secondaries();
  }
  is_limited_ = true;
}

bool JobPlanner::is_replaced_before_publication(ChunkPosition position) const {
  return !assessment_.substitute_node_ids.contains(position) &&
         (!position.is_secondary || has_complete_secondary(get_slot(job_.stripe, position)));
}

void JobPlanner::add_erased_secondaries() {
  for (const ChunkPosition position : list_chunk_positions(job_.stripe)) {
    if (!position.is_secondary || !is_replaced_before_publication(position)) continue;
    const proto::Slot& slot = get_slot(job_.stripe, position);
    job_.dependent_transfers.push_back({.position = position,
                                        .reason = TransferReason::kTransposition,
                                        .target_node_id = slot.secondary().node_id(),
                                        .source_node_id = slot.primary().node_id()});
  }
}

void JobPlanner::add_adoptions() {
  const std::vector<ChunkMove> moves = find_adoptions(load_, job_.stripe, assessment_);
  has_adoptable_copy_ = !moves.empty();
  if (moves.empty() || !job_.transfers.empty()) return;
  constexpr TransferReason kReason = TransferReason::kMargin;
  if (limiter_.is_cluster_busy(kReason) || limiter_.is_target_busy(moves[0].node_id)) {
    is_limited_ = true;
    return;
  }
  for (const auto [position, node_id] : moves) {
    get_mutable_chunk(job_.readable_stripe, position).set_node_id(node_id);
  }
  add_moves({moves[0].position, kReason}, moves);
}

void JobPlanner::retain_surplus_copies() {
  const Totals& totals = assessment_.totals;
  const bool has_due_move =
      totals[Total::kWeakStripeCount] + totals[Total::kRackViolationCount] != 0 &&
      (!job_.transfers.empty() || is_limited_);
  if (!has_due_move && !has_adoptable_copy_) return;
  std::erase_if(job_.tombstones, [&](const proto::Tombstone& tombstone) {
    return names_current_chunk(job_.stripe, tombstone);
  });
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

double JobPlanner::compute_target_cost(const ChunkNeed& need, const NodePenalty& penalty,
                                       const NodeLoad& node) const {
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
  const auto substitute = assessment_.substitute_node_ids.find(need.position);
  if (substitute != assessment_.substitute_node_ids.end() && substitute->second == node.node_id) {
    return cost + kAdoptionPenalty;
  }
  if (!limiter_.is_target_busy(node.node_id)) return cost;
  const bool has_reduced_margin = need.reason == TransferReason::kRepair &&
                                  assessment_.margin < static_cast<int>(kParitySlotCount);
  return cost + (has_reduced_margin || need.is_demanded ? kFallbackPenalty : kBusyPenalty);
}

std::optional<uint32_t> JobPlanner::select_target(const ChunkNeed& need, const NodePenalty& penalty,
                                                  unsigned max_failure_count,
                                                  const NodeFilter& is_eligible) {
  RackLimit rack_limit{.recorded_stripe = &job_.stripe};
  const uint32_t recorded_node_id = get_chunk(planned_stripe_, need.position).node_id();
  if (need.reason >= TransferReason::kRack) {
    rack_limit.max_cost = compute_max_rack_cost(
        load_, need.reason, recorded_node_id,
        RackConstraints(load_, planned_stripe_).compute_present_cost(need.position));
  }
  load_.move_chunk(planned_stripe_, need.position, 0);
  // No cost outweighs the margin, so an exclusion must be a filter.
  const auto choice = select_node(
      load_, planned_stripe_, need.position,
      [&](const NodeLoad& node) {
        return exclusions_.get_failure_count(node.machine_index) > max_failure_count
                   ? kExcludedPenalty
                   : compute_target_cost(need, penalty, node);
      },
      rack_limit, is_eligible);
  load_.move_chunk(planned_stripe_, need.position, recorded_node_id);
  return choice ? std::optional(choice->node_id) : std::nullopt;
}

std::vector<ChunkMove> JobPlanner::select_guarded_moves(const ChunkNeed& need,
                                                        const NodePenalty& penalty,
                                                        unsigned max_failure_count,
                                                        const MarginGuard& guard) {
  const auto keeps_margins = [&](NodeChoice choice) {
    return !choice.reduces_margin &&
           guard.keeps_margins(std::array{ChunkMove{need.position, choice.node_id}});
  };
  if (const auto node_id = select_target(need, penalty, max_failure_count, keeps_margins)) {
    return {{need.position, *node_id}};
  }
  if (need.reason > TransferReason::kMargin || !job_.transfers.empty()) return {};
  return find_move_group(
      load_, planned_stripe_, need, guard, [&](ChunkPosition position, const NodeLoad& node) {
        const bool is_excluded =
            assessment_.substitute_node_ids.contains(position) ||
            exclusions_.get_failure_count(node.machine_index) > max_failure_count;
        return is_excluded ? kExcludedPenalty
                           : compute_target_cost({position, need.reason}, penalty, node);
      });
}

std::vector<ChunkMove> JobPlanner::select_moves(const ChunkNeed& need, const NodePenalty& penalty) {
  constexpr unsigned kAnyFailureCount = UINT_MAX;
  NodeFilter is_eligible;
  // The batch of a move that blocks a commit has not been acknowledged, so it has no margin yet.
  if (need.reason >= TransferReason::kDrain && !need.blocks_commit) {
    const bool is_drain = need.reason == TransferReason::kDrain;
    const unsigned max_failure_count = is_drain ? kMaxDrainRetryCount : kAnyFailureCount;
    MarginGuard guard = get_margin_guard();
    std::vector<ChunkMove> moves;
    if (need.reason < TransferReason::kMargin)
      moves = select_guarded_moves(need, penalty, 0, guard);
    if (moves.empty()) moves = select_guarded_moves(need, penalty, max_failure_count, guard);
    // The stripe's next job can be a group of moves.
    if (!moves.empty() || !job_.transfers.empty()) return moves;
    const StripeCapacity& capacity = load_.get_capacity();
    const bool promises_four_losses = load_.promises_four_losses();
    const bool lacks_promised_margin =
        need.reason == TransferReason::kMargin && promises_four_losses;
    if (!is_drain && !lacks_promised_margin) return {};
    // The margin that the cluster promises outweighs a rack margin that it does not.
    guard.limit_rack_margin(
        capacity.get_promised_rack_margin(has_complete_secondaries(job_.stripe)));
    moves = select_guarded_moves(need, penalty, max_failure_count, guard);
    if (!moves.empty() || !is_drain) return moves;
    if (!promises_four_losses) guard.ignore_machine_margin();
    is_eligible = [guard, position = need.position](NodeChoice choice) {
      return guard.keeps_margins(std::array{ChunkMove{position, choice.node_id}});
    };
  }
  std::optional<uint32_t> node_id = select_target(need, penalty, 0, is_eligible);
  if (!node_id) node_id = select_target(need, penalty, kAnyFailureCount, is_eligible);
  if (node_id) return {{need.position, *node_id}};
  return select_substitute(need.position);
}

std::vector<ChunkMove> JobPlanner::select_substitute(ChunkPosition position) const {
  const auto substitute = assessment_.substitute_node_ids.find(position);
  if (substitute == assessment_.substitute_node_ids.end() || substitute->second == 0 ||
      !has_digest(get_chunk(job_.stripe, position)) || !job_.transfers.empty()) {
    return {};
  }
  std::vector<ChunkMove> moves = {{position, substitute->second}};
  if (!keeps_chunks_separate(load_, job_.stripe, moves)) return {};
  return moves;
}

MarginGuard& JobPlanner::get_margin_guard() {
  if (!margin_guard_) margin_guard_.emplace(load_, job_.stripe, assessment_);
  return *margin_guard_;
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
