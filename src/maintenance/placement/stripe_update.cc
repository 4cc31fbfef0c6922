#include "maintenance/placement/stripe_update.h"

#include <algorithm>

#include "model/position_major_version.h"

namespace fidelis {

proto::Stripe make_started_record(const StripeJob& job) {
  proto::Stripe stripe = job.stripe;
  uint64_t generation = stripe.generation();
  for (const proto::Tombstone& tombstone : job.tombstones) {
    remove_covered_tombstones(tombstone, stripe);
    *stripe.add_tombstones() = tombstone;
    // After a catalog recovery, a node may hold a later generation than the record knows of.
    generation = std::max(generation, tombstone.generation());
  }
  stripe.set_generation(generation + 1);
  // Without its sparse slot, the unfinished file of a first build would keep erasures pending.
  for (const Transfer& transfer : job.transfers) {
    if (transfer.sparse_sources &&
        find_sparse_slot(stripe, transfer.position.slot_index) == nullptr) {
      set_sparse_slot(make_transferred_sparse_slot(job, transfer, stripe.generation()), stripe);
    }
  }
  return stripe;
}

void prepare_upgrade(const Transfer& transfer, proto::Stripe& stripe) {
  if (transfer.reason != TransferReason::kUpgrade) return;
  proto::Slot& slot = *stripe.mutable_slots(static_cast<int>(transfer.position.slot_index));
  reset_position_major_chunk(slot.secondary().size_bytes(), slot);
}

void publish_transfer(const Transfer& transfer, const proto::Chunk& content,
                      proto::Stripe& stripe) {
  prepare_upgrade(transfer, stripe);
  proto::Chunk& chunk = get_mutable_chunk(stripe, transfer.position);
  if (!has_digest(chunk)) set_content(get_content(content), chunk);
  chunk.set_node_id(transfer.target_node_id);
  chunk.set_generation(stripe.generation());
  if (transfer.displaces_secondary) {
    get_mutable_chunk(stripe, transfer.position.get_counterpart()).set_node_id(0);
  }
}

proto::SparseSlot make_transferred_sparse_slot(const StripeJob& job, const Transfer& transfer,
                                               uint64_t generation) {
  proto::SparseSlot slot = *find_sparse_slot(job.readable_stripe, transfer.position.slot_index);
  if (!transfer.sparse_sources) return slot;
  const auto version = static_cast<uint32_t>(generation);
  slot.mutable_primary()->set_version(version);
  if (slot.first_version() == 0) slot.set_first_version(version);
  return slot;
}

void publish_job_transfer(const StripeJob& job, const Transfer& transfer,
                          const proto::Chunk& content, proto::Stripe& stripe) {
  if (transfer.sparse_sources) {
    proto::SparseSlot slot = make_transferred_sparse_slot(job, transfer, stripe.generation());
    slot.set_is_omitted(!has_digest(content));
    if (!slot.is_omitted()) set_content(get_content(content), *slot.mutable_primary());
    if (slot.has_only_counts()) *slot.mutable_secondary() = slot.primary();
    set_sparse_slot(slot, stripe);
    if (slot.is_omitted()) return;
  }
  publish_transfer(transfer, content, stripe);
}

void remove_covered_tombstones(const proto::Tombstone& tombstone, proto::Stripe& stripe) {
  const auto is_covered = [&](const proto::Tombstone& other) {
    return other.node_id() == tombstone.node_id() &&
           make_chunk_key(other.chunk_id()) == make_chunk_key(tombstone.chunk_id()) &&
           other.generation() <= tombstone.generation();
  };
  auto& tombstones = *stripe.mutable_tombstones();
  tombstones.erase(std::remove_if(tombstones.begin(), tombstones.end(), is_covered),
                   tombstones.end());
}

}  // namespace fidelis
