#include "maintenance/placement/sparse_assessment.h"

#include "codec/sparse/sparse_index.h"

namespace fidelis {
namespace {

class SparseAssessor {
 public:
  SparseAssessor(const proto::Stripe& stripe, int64_t revision, const InventoryIndex& inventories,
                 const LoadModel& load, StripeAssessment& assessment)
      : stripe_(stripe),
        revision_(revision),
        inventories_(inventories),
        load_(load),
        result_(assessment) {}

  void assess_slot(const proto::SparseSlot& slot) {
    const bool is_outdated = slot.format_version() != kSparseFormatVersion;
    if (slot.is_omitted() && !is_outdated) return;
    const size_t former_need_count = result_.sparse_needs.size();
    for (const bool is_secondary : {false, true}) {
      if (is_secondary && !slot.has_only_counts()) return;
      const ChunkPosition position{slot.slot_index(), is_secondary};
      const proto::Chunk& chunk = get_chunk(slot, is_secondary);
      ++result_.totals[Total::kChunkCount];
      if (chunk.node_id() != 0) result_.totals[Total::kSparseBytes] += chunk.size_bytes();
      if (chunk.node_id() != 0 && !is_outdated) {
        assess_location(position, chunk);
        continue;
      }
      ++result_.totals[Total::kLaggingChunkCount];
      result_.totals[Total::kLaggingBytes] += chunk.size_bytes();
      result_.sparse_needs.push_back({position, TransferReason::kSparse});
    }
    if (result_.sparse_needs.size() == former_need_count &&
        load_.get_node(slot.primary().node_id()).rack_index ==
            load_.get_node(slot.secondary().node_id()).rack_index) {
      result_.sparse_needs.push_back({{slot.slot_index(), true}, TransferReason::kRack});
    }
  }

 private:
  void assess_location(ChunkPosition position, const proto::Chunk& chunk) {
    const NodeInventory* node = inventories_.find_node(chunk.node_id());
    if (node == nullptr || node->unreachable_since) {
      const bool may_return = node != nullptr && !node->is_drained;
      return add_missing_chunk(position, may_return ? node->unreachable_since : std::nullopt);
    }
    const auto copies = inventories_.get_copies(get_stripe_id(stripe_));
    const auto copy = std::ranges::find_if(copies, [&](const ChunkCopy& candidate) {
      return candidate.position == position && is_recorded_sparse_copy(stripe_, candidate);
    });
    if (copy == copies.end() || copy->is_corrupt) {
      if (node->revision >= revision_) {
        result_.totals[Total::kCorruptChunkCount] += copy != copies.end() ? 1 : 0;
        return add_missing_chunk(position, std::nullopt);
      }
      result_.unconfirmed_node_ids.push_back(chunk.node_id());
    }
    if (!node->is_drained) return;
    ++result_.totals[Total::kDrainingChunkCount];
    result_.sparse_needs.push_back({position, TransferReason::kDrain});
  }

  void add_missing_chunk(ChunkPosition position, std::optional<TimePoint> unreachable_since) {
    ++result_.totals[Total::kMissingChunkCount];
    result_.totals[Total::kMissingBytes] += get_chunk(stripe_, position).size_bytes();
    result_.sparse_needs.push_back({position, TransferReason::kRepair, unreachable_since});
  }

  const proto::Stripe& stripe_;
  const int64_t revision_;
  const InventoryIndex& inventories_;
  const LoadModel& load_;
  StripeAssessment& result_;
};

}  // namespace

void assess_sparse_slots(const proto::Stripe& stripe, int64_t revision, const SparseLayout& layout,
                         const InventoryIndex& inventories, const LoadModel& load,
                         StripeAssessment& assessment) {
  SparseAssessor assessor(stripe, revision, inventories, load, assessment);
  for (uint32_t slot_index = 0; slot_index < get_data_slot_count(stripe); ++slot_index) {
    if (const auto* recorded = find_sparse_slot(stripe, kFirstSparseSlotIndex + slot_index)) {
      assessor.assess_slot(*recorded);
    } else if (const auto unbuilt = layout.make_sparse_slot(stripe, slot_index)) {
      assessor.assess_slot(*unbuilt);
    }
  }
}

bool is_recorded_sparse_copy(const proto::Stripe& stripe, const ChunkCopy& copy) {
  const proto::SparseSlot* const slot = find_sparse_slot(stripe, copy.position.slot_index);
  if (slot == nullptr) return false;
  const proto::Chunk& chunk = get_chunk(*slot, copy.position.is_secondary);
  return copy.version == chunk.version() && copy.node_id == chunk.node_id() &&
         copy.generation >= chunk.generation();
}

bool has_current_tiles(const proto::Stripe& stripe, const ChunkCopy& copy) {
  const proto::SparseSlot* const slot = find_sparse_slot(stripe, copy.position.slot_index);
  return slot != nullptr && copy.version >= slot->first_version() &&
         copy.version <= stripe.generation();
}

}  // namespace fidelis
