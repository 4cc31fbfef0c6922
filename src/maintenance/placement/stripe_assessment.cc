#include "maintenance/placement/stripe_assessment.h"

#include <algorithm>

#include "maintenance/placement/node_selection.h"
#include "maintenance/placement/sparse_assessment.h"
#include "maintenance/placement/stripe_margin.h"
#include "model/position_major_version.h"

namespace fidelis {
namespace {

Total get_storage_total(const proto::Slot& slot, bool is_secondary) {
  if (slot.kind() == proto::SLOT_KIND_PARITY) return Total::kParityBytes;
  if (slot.kind() == proto::SLOT_KIND_SITE) {
    return is_secondary ? Total::kSiteReplicaBytes : Total::kSitePrimaryBytes;
  }
  return is_secondary ? Total::kPositionMajorBytes : Total::kSampleMajorBytes;
}

class StripeAssessor {
 public:
  StripeAssessor(const proto::Stripe& stripe, int64_t revision, const InventoryIndex& inventories,
                 const LoadModel& load, const std::set<uint32_t>& stopped_node_ids,
                 const proto::Stripe* earlier_stripe, std::span<const int64_t> chunk_revisions)
      : stripe_(stripe),
        earlier_stripe_(earlier_stripe),
        chunk_revisions_(chunk_revisions),
        revision_(revision),
        inventories_(inventories),
        load_(load),
        stopped_node_ids_(stopped_node_ids),
        copies_(inventories.get_copies(get_stripe_id(stripe))),
        slot_machines_(get_slot_count(stripe)),
        slot_racks_(load.get_capacity() == StripeCapacity() ? 0 : get_slot_count(stripe)) {}

  StripeAssessment assess_all(BatchPolicy batch) {
    for (const ChunkPosition position : list_chunk_positions(stripe_)) assess_chunk(position);
    result_.margin = compute_margin(slot_machines_);
    result_.rack_margin = slot_racks_.empty() ? result_.margin : compute_margin(slot_racks_);
    // A stripe that survives another rack may still wait for one that is down.
    const bool is_urgent =
        result_.margin <= kUrgentMargin && (slot_racks_.empty() || result_.rack_margin < 1);
    // A commit waits for every primary, so an ingest cannot afford the grace period.
    for (ChunkNeed& need : result_.needs) {
      need.blocks_commit = !batch.is_committed && !need.position.is_secondary &&
                           need.reason == TransferReason::kRepair;
      if (need.blocks_commit || is_urgent) need.unreachable_since.reset();
    }
    const bool is_complete = result_.needs.empty();
    assess_racks(is_complete, batch);
    if (!batch.is_committed && needs_second_layout()) {
      for (ChunkNeed& need : result_.needs) {
        if (need.reason > TransferReason::kTransposition && need.reason != TransferReason::kRack)
          continue;
        need.blocks_commit = true;
        need.unreachable_since.reset();
      }
    }
    if (is_complete) {
      for (const ChunkPosition position : find_weak_chunks(load_, stripe_)) {
        result_.needs.push_back({position, TransferReason::kMargin});
        result_.totals[Total::kWeakStripeCount] = 1;
      }
      if (batch.upgrades_chunks) add_upgrades();
    }
    assess_sparse_slots(stripe_, revision_, batch.sparse_layout, inventories_, load_, result_);
    for (const proto::Tombstone& tombstone : stripe_.tombstones()) assess_tombstone(tombstone);
    for (const ChunkCopy& copy : copies_) {
      if (copy.is_foreign && batch.keeps_foreign_copies) {
        keep_foreign_copy(copy);
      } else {
        assess_copy(copy);
      }
    }
    if (result_.lacks_primary()) {
      result_.omits_absent_primaries = can_omit_absent_primaries();
      // ChunkDeleter would refuse them.
      result_.surplus_copies.clear();
      std::erase_if(result_.tombstones, [&](const proto::Tombstone& tombstone) {
        return !result_.omits_absent_primaries || names_current_chunk(stripe_, tombstone);
      });
    }
    result_.totals[Total::kDueTombstoneCount] = std::ssize(result_.tombstones);
    result_.totals[Total::kUnerasedStripeCount] =
        stripe_.erased_sample_count() < batch.withdrawn_sample_count ||
                (stripe_.erased_sample_count() > 0 && !stripe_.has_redacted_fields()) ||
                stripe_.erased_info_key_count() < batch.erased_info_key_count
            ? 1
            : 0;
    return std::move(result_);
  }

 private:
  /// Whether the stripe is too wide for the racks, and its secondaries do not yet make up for that.
  bool needs_second_layout() const {
    const StripeCapacity& capacity = load_.get_capacity();
    return capacity.requires_rack_spread() && result_.rack_margin < 1 &&
           get_slot_count(stripe_) > capacity.spread_slot_count &&
           has_complete_secondaries(stripe_);
  }

  void add_upgrades() {
    for (const ChunkPosition position : list_chunk_positions(stripe_)) {
      const proto::Slot& slot = get_slot(stripe_, position);
      if (position.is_secondary && slot.kind() == proto::SLOT_KIND_TILE &&
          get_position_major_format(slot) == 1) {
        result_.needs.push_back({position, TransferReason::kUpgrade});
      }
    }
  }

  void assess_racks(bool is_complete, BatchPolicy batch) {
    if (slot_racks_.empty()) return;
    const RackConstraints constraints(load_, stripe_);
    std::multimap<RackCost, ChunkPosition, std::greater<>> violations;
    for (const ChunkPosition position : list_chunk_positions(stripe_)) {
      const RackCost cost = constraints.compute_present_cost(position);
      if (cost >= kMinViolationCost) violations.emplace(cost, position);
    }
    // RackConstraints omits the constraints for which the stripe is too wide.
    const StripeCapacity& capacity = load_.get_capacity();
    const bool is_too_wide =
        is_complete && capacity.requires_rack_spread() &&
        result_.rack_margin < capacity.get_promised_rack_margin(has_complete_secondaries(stripe_));
    result_.totals[Total::kRackViolationCount] = violations.empty() && !is_too_wide ? 0 : 1;
    for (const auto& [cost, position] : violations) {
      const bool blocks_commit = !batch.is_committed && cost >= kExcessPrimaryCost &&
                                 load_.get_capacity().requires_rack_spread() &&
                                 !result_.lacks_primary();
      if (!is_complete && !blocks_commit) continue;
      result_.needs.push_back(
          {.position = position, .reason = TransferReason::kRack, .blocks_commit = blocks_commit});
    }
  }

  /// An older generation on the recorded node is not the recorded copy: a tombstone may name it.
  bool is_recorded_copy(const ChunkCopy& copy) const {
    if (copy.position.is_sparse()) return is_recorded_sparse_copy(stripe_, copy);
    if (!is_current_version(stripe_, copy)) return false;
    const proto::Chunk& chunk = get_chunk(stripe_, copy.position);
    return copy.node_id == chunk.node_id() && copy.generation >= chunk.generation();
  }

  /// Whether the chunk is lost if `node` lacks it.
  bool is_inventory_conclusive(ChunkPosition position, const NodeInventory& node) const {
    const int64_t revision =
        chunk_revisions_.empty() ? revision_ : chunk_revisions_[get_chunk_revision_index(position)];
    return node.revision >= revision ||
           (earlier_stripe_ != nullptr && has_same_copy(stripe_, *earlier_stripe_, position));
  }

  bool can_omit_absent_primaries() const {
    std::vector<uint32_t> machines;
    for (uint32_t slot_index = 0; slot_index < get_slot_count(stripe_); ++slot_index) {
      if (result_.substitute_node_ids.contains({slot_index, false})) continue;
      machines.push_back(
          load_.get_node(get_chunk(stripe_, slot_index, false).node_id()).machine_index);
    }
    return machines.size() >= get_data_slot_count(stripe_) &&
           std::ranges::none_of(load_.get_nodes(), [&](const NodeLoad& node) {
             return node.accepts_chunks && std::ranges::count(machines, node.machine_index) == 0;
           });
  }

  void assess_chunk(ChunkPosition position) {
    const proto::Chunk& chunk = get_chunk(stripe_, position);
    ++result_.totals[Total::kChunkCount];
    if (chunk.node_id() == 0) {
      const bool is_lagging = position.is_secondary && chunk.generation() == 0;
      add_unreadable_chunk(
          {position, is_lagging ? TransferReason::kTransposition : TransferReason::kRepair});
      return;
    }
    result_.totals[get_storage_total(get_slot(stripe_, position), position.is_secondary)] +=
        chunk.size_bytes();
    const NodeInventory* node = inventories_.find_node(chunk.node_id());
    if (node == nullptr || node->unreachable_since) {
      const bool may_return = node != nullptr && !node->is_drained;
      add_unreadable_chunk(
          {.position = position,
           .unreachable_since = may_return ? node->unreachable_since : std::nullopt,
           .has_drained_node = node != nullptr && node->is_drained});
      return;
    }
    const auto copy = std::ranges::find_if(copies_, [&](const ChunkCopy& candidate) {
      return candidate.position == position && is_recorded_copy(candidate);
    });
    if (copy == copies_.end() || copy->is_corrupt) {
      if (is_inventory_conclusive(position, *node)) {
        result_.totals[Total::kCorruptChunkCount] += copy != copies_.end() ? 1 : 0;
        add_unreadable_chunk({position, TransferReason::kRepair});
        return;
      }
      result_.unconfirmed_node_ids.push_back(chunk.node_id());
    }
    add_readable_chunk(position, *node);
  }

  void add_readable_chunk(ChunkPosition position, const NodeInventory& node) {
    const NodeLoad& location = load_.get_node(get_chunk(stripe_, position).node_id());
    if ((!position.is_secondary || has_complete_secondary(get_slot(stripe_, position))) &&
        !stopped_node_ids_.contains(location.node_id)) {
      slot_machines_[position.slot_index].push_back(location.machine_index);
      if (!slot_racks_.empty()) slot_racks_[position.slot_index].push_back(location.rack_index);
    }
    if (node.is_drained) {
      ++result_.totals[Total::kDrainingChunkCount];
      result_.needs.push_back({position, TransferReason::kDrain});
    }
  }

  void add_unreadable_chunk(ChunkNeed need) {
    const bool is_lagging = need.reason == TransferReason::kTransposition;
    ++result_.totals[is_lagging ? Total::kLaggingChunkCount : Total::kMissingChunkCount];
    result_.totals[is_lagging ? Total::kLaggingBytes : Total::kMissingBytes] +=
        get_chunk(stripe_, need.position).size_bytes();
    result_.substitute_node_ids[need.position] = 0;
    result_.needs.push_back(need);
  }

  /// A tombstone is held back while the copy that it names could repair its chunk.
  void assess_tombstone(const proto::Tombstone& tombstone) {
    const proto::ChunkId& chunk_id = tombstone.chunk_id();
    const ChunkPosition position{chunk_id.slot_index(), chunk_id.is_secondary()};
    const bool is_useful = result_.substitute_node_ids.contains(position) &&
                           get_chunk(stripe_, position).version() == chunk_id.version();
    const NodeInventory* node = inventories_.find_node(tombstone.node_id());
    if (!is_useful && node != nullptr && node->accepts_deletions())
      result_.tombstones.push_back(tombstone);
  }

  void keep_foreign_copy(const ChunkCopy& copy) {
    result_.foreign_copies.push_back(copy);
    std::erase_if(result_.tombstones,
                  [&](const auto& tombstone) { return copy.matches_tombstone(tombstone); });
  }

  /// Turns an unrecorded copy into a source while its chunk is unreadable, else into a tombstone.
  void assess_copy(const ChunkCopy& copy) {
    if (is_recorded_copy(copy)) return;
    const NodeInventory& node = *inventories_.find_node(copy.node_id);
    if (!is_current_version(stripe_, copy) && !node.is_retired())
      ++result_.totals[Total::kReplacedCopyCount];
    if (!node.is_reachable()) return;
    if (node.revision < revision_) {
      result_.unconfirmed_node_ids.push_back(copy.node_id);
      return;
    }
    const auto substitute = result_.substitute_node_ids.find(copy.position);
    if (is_current_version(stripe_, copy) && substitute != result_.substitute_node_ids.end()) {
      if (!copy.is_corrupt) substitute->second = copy.node_id;
    } else if (node.accepts_deletions()) {
      add_tombstone(copy);
      if (!copy.position.is_sparse() && is_current_version(stripe_, copy) && !copy.is_corrupt &&
          !copy.is_foreign && !node.is_drained) {
        result_.surplus_copies.push_back(copy);
      }
    }
  }

  void add_tombstone(const ChunkCopy& copy) {
    const ChunkKey key{stripe_.attempt_id(), stripe_.stripe_index(), copy.position.slot_index,
                       copy.position.is_secondary, copy.version};
    // An unfinished file has generation 0. This also refuses the sparse build that is writing it.
    const uint64_t generation =
        std::max<uint64_t>(copy.generation, copy.position.is_sparse() ? copy.version : 0);
    const bool is_covered = std::ranges::any_of(result_.tombstones, [&](const auto& tombstone) {
      return tombstone.node_id() == copy.node_id && make_chunk_key(tombstone.chunk_id()) == key &&
             tombstone.generation() >= generation;
    });
    if (is_covered) return;
    proto::Tombstone& tombstone = result_.tombstones.emplace_back();
    *tombstone.mutable_chunk_id() = make_chunk_id(key);
    tombstone.set_node_id(copy.node_id);
    tombstone.set_generation(generation);
  }

  const proto::Stripe& stripe_;
  const proto::Stripe* const earlier_stripe_;
  const std::span<const int64_t> chunk_revisions_;
  const int64_t revision_;
  const InventoryIndex& inventories_;
  const LoadModel& load_;
  const std::set<uint32_t>& stopped_node_ids_;
  const std::span<const ChunkCopy> copies_;
  std::vector<SlotMachines> slot_machines_;
  /// Rack indexes; empty without labels.
  std::vector<SlotMachines> slot_racks_;
  StripeAssessment result_;
};

}  // namespace

bool has_same_copy(const proto::Stripe& stripe, const proto::Stripe& other,
                   ChunkPosition position) {
  if (get_slot_count(other) != get_slot_count(stripe)) return false;
  const proto::Chunk& chunk = get_chunk(stripe, position);
  const proto::Chunk& other_chunk = get_chunk(other, position);
  return other_chunk.node_id() == chunk.node_id() && other_chunk.version() == chunk.version() &&
         other_chunk.generation() == chunk.generation();
}

bool is_current_version(const proto::Stripe& stripe, const ChunkCopy& copy) {
  if (copy.position.is_sparse()) return has_current_tiles(stripe, copy);
  return copy.position.slot_index < get_slot_count(stripe) &&
         copy.version == get_chunk(stripe, copy.position).version();
}

StripeAssessment assess_stripe(const proto::Stripe& stripe, int64_t revision, BatchPolicy batch,
                               const InventoryIndex& inventories, const LoadModel& load,
                               const std::set<uint32_t>& stopped_node_ids,
                               const proto::Stripe* earlier_stripe,
                               std::span<const int64_t> chunk_revisions) {
  return StripeAssessor(stripe, revision, inventories, load, stopped_node_ids, earlier_stripe,
                        chunk_revisions)
      .assess_all(batch);
}

}  // namespace fidelis
