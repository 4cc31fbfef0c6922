#include "maintenance/placement/sparse_scheduler.h"

#include <algorithm>

#include "codec/sparse/sparse_index.h"

namespace fidelis {
namespace {

/// A disk keeps this much free, and room for this many other chunks, for repairs and erasures.
constexpr double kReservedBytes = 16 << 20;
constexpr double kReservedChunkCount = 4;
/// These are costs, where one more chunk in the same scan costs 1.
constexpr double kBusyPenalty = 0.5;
constexpr double kClassWeight = 0.5;
/// A node's sparse bytes count in units of the chunk, or of this fraction of the mean if that is
/// more.
constexpr double kClassUnitFraction = 0.03;

/// Returns `slot` without its chunks, as a build from `sources` will record it.
proto::SparseSlot make_rebuilt_slot(proto::SparseSlot slot, const SparseSources& sources) {
  slot.set_format_version(kSparseFormatVersion);
  slot.clear_is_omitted();
  slot.clear_tile_versions();
  for (const auto& tile : sources.tiles) slot.add_tile_versions(tile.slot().primary().version());
  if (std::ranges::max(slot.tile_versions()) == 0) slot.clear_tile_versions();
  proto::Chunk unbuilt_chunk;
  unbuilt_chunk.set_size_bytes(slot.primary().size_bytes());
  *slot.mutable_primary() = unbuilt_chunk;
  if (slot.has_only_counts()) *slot.mutable_secondary() = unbuilt_chunk;
  return slot;
}

}  // namespace

SparseScheduler::Plan SparseScheduler::plan_job(const proto::Stripe& stripe, int64_t revision,
                                                const StripeAssessment& assessment,
                                                std::span<const ChunkNeed> due_needs,
                                                TimePoint now) {
  exclusions_.set_time(now);
  StripeJob job{.stripe = stripe, .revision = revision, .readable_stripe = stripe};
  const SparseLayout layout = table_.get_batch(stripe.attempt_id()).sparse_layout;
  for (const ChunkNeed& need : assessment.sparse_needs) {
    const uint32_t slot_index = need.position.slot_index;
    if (find_sparse_slot(job.readable_stripe, slot_index) == nullptr) {
      const auto slot = layout.make_sparse_slot(stripe, slot_index - kFirstSparseSlotIndex);
      FIDELIS_CHECK(slot.has_value());
      set_sparse_slot(*slot, job.readable_stripe);
    }
    if (need.reason < TransferReason::kDrain) {
      get_mutable_chunk(job.readable_stripe, need.position).clear_node_id();
    }
  }
  Plan plan;
  proto::Stripe planned_stripe = stripe;
  for (const ChunkNeed& need : due_needs) add_transfer(need, job, planned_stripe, plan);
  if (job.transfers.empty()) return plan;
  table_.reserve_load(planned_stripe);
  plan.job = std::move(job);
  return plan;
}

bool SparseScheduler::has_build_capacity(TransferReason reason) const {
  // Builds take at most half of the reads.
  return !limiter_.is_cluster_busy(reason) &&
         2 * target_node_ids_.size() * kDecodeSourceConcurrency <
             limiter_.get_max_read_count(reason);
}

void SparseScheduler::add_transfer(const ChunkNeed& need, StripeJob& job,
                                   proto::Stripe& planned_stripe, Plan& plan) {
  const auto [slot_index, is_secondary] = need.position;
  if (!job.transfers.empty() && job.transfers.back().position.slot_index == slot_index) return;
  proto::SparseSlot& slot = *find_mutable_sparse_slot(job.readable_stripe, slot_index);
  Transfer transfer{.position = need.position,
                    .reason = need.reason,
                    .source_node_id = get_chunk(slot, is_secondary).node_id()};
  if (transfer.source_node_id == 0) {
    transfer.source_node_id = get_chunk(slot, !is_secondary).node_id();
  }
  // A replica waits for its primary, which saves a second pass over the tiles.
  if (transfer.source_node_id == 0 && is_secondary) return;
  if (!has_build_capacity(need.reason) ||
      limiter_.is_source_busy(need.reason, transfer.source_node_id)) {
    plan.is_limited = true;
    return;
  }
  proto::Stripe next_stripe = planned_stripe;
  if (transfer.source_node_id == 0) {
    auto sources = sources_.find_sources(job.stripe.attempt_id(), slot);
    plan.lacks_source |= !sources;
    if (!sources) return;
    slot = make_rebuilt_slot(slot, *sources);
    set_sparse_slot(slot, next_stripe);
    transfer.sparse_sources = std::make_shared<const SparseSources>(std::move(*sources));
  }
  transfer.target_node_id = select_target(next_stripe, need, plan.is_limited);
  if (transfer.target_node_id == 0) return;
  get_mutable_chunk(next_stripe, need.position).set_node_id(transfer.target_node_id);
  table_.get_mutable_load().update_stripe(planned_stripe, next_stripe);
  planned_stripe = std::move(next_stripe);
  limiter_.add_transfer(transfer);
  target_node_ids_.insert(transfer.target_node_id);
  job.transfers.push_back(std::move(transfer));
}

uint32_t SparseScheduler::select_target(const proto::Stripe& stripe, const ChunkNeed& need,
                                        bool& is_limited) const {
  const LoadModel& load = table_.get_load();
  const uint32_t other_node_id = get_chunk(stripe, need.position.get_counterpart()).node_id();
  const NodeLoad* const other = other_node_id == 0 ? nullptr : &load.get_node(other_node_id);
  const std::vector<double> scan_bytes = load.compute_scan_bytes(stripe, need.position);
  const double chunk_bytes = std::max<double>(1, get_chunk(stripe, need.position).size_bytes());
  const double required_bytes =
      chunk_bytes + kReservedBytes + (kReservedChunkCount * load.compute_typical_chunk_bytes());
  const ChunkClass chunk_class = get_chunk_class(stripe, need.position);
  const auto get_class_bytes = [&](const NodeLoad& node) { return node.class_bytes[chunk_class]; };
  const double class_unit_bytes =
      std::max(chunk_bytes, kClassUnitFraction * load.compute_mean(get_class_bytes));
  const uint64_t seed = std::hash<ChunkKey>()(make_chunk_key(stripe, need.position));

  struct Candidate {
    unsigned failure_count;
    bool shares_rack;
    bool is_slow;
    double cost;
    uint64_t hash;
    bool is_busy;
    uint32_t node_id;

    auto operator<=>(const Candidate&) const = default;
  };
  std::optional<Candidate> best;
  for (size_t node_index = 0; node_index < scan_bytes.size(); ++node_index) {
    const NodeLoad& node = load.get_nodes()[node_index];
    const bool shares_rack = other != nullptr && other->rack_index == node.rack_index;
    const bool is_slow = slow_disks_.is_slow(node.node_id);
    if (is_slow && need.reason == TransferReason::kSlowDisk) continue;
    if (!node.accepts_chunks || static_cast<double>(node.available_bytes) < required_bytes ||
        (other != nullptr && other->machine_index == node.machine_index) ||
        (shares_rack && need.reason >= TransferReason::kRack)) {
      continue;
    }
    const bool is_busy =
        target_node_ids_.contains(node.node_id) || limiter_.is_target_busy(node.node_id);
    const Candidate candidate{
        exclusions_.get_failure_count(node.machine_index) +
            repair_exclusions_.get_failure_count(node.machine_index),
        shares_rack,
        is_slow,
        (scan_bytes[node_index] / chunk_bytes) + (is_busy ? kBusyPenalty : 0) +
            (kClassWeight * static_cast<double>(get_class_bytes(node)) / class_unit_bytes),
        mix_bits(seed + node.node_id),
        is_busy,
        node.node_id};
    if (!best || candidate < *best) best = candidate;
  }
  is_limited |= best && best->is_busy;
  return best && !best->is_busy ? best->node_id : 0;
}

void SparseScheduler::finish_job(const StripeJob& job, bool has_failed,
                                 std::span<const uint32_t> failed_target_node_ids, TimePoint now) {
  backoffs_.record_job(get_stripe_id(job.stripe), has_failed, now);
  for (const Transfer& transfer : job.transfers) {
    target_node_ids_.erase(transfer.target_node_id);
    const uint32_t machine_index =
        table_.get_load().get_node(transfer.target_node_id).machine_index;
    if (std::ranges::count(failed_target_node_ids, transfer.target_node_id) != 0) {
      exclusions_.record_failure(machine_index, /*is_unwritable=*/false, now);
    } else if (!has_failed) {
      exclusions_.record_success(machine_index);
    }
  }
  const Totals& totals = table_.get_totals();
  if (totals[Total::kLaggingChunkCount] + totals[Total::kMissingChunkCount] <=
      std::ssize(job.transfers)) {
    sources_.clear_batches();
  }
}

}  // namespace fidelis
