#include "coordinator/planning/sparse_selection.h"

#include <algorithm>

#include "model/sparse_layout.h"
#include "model/sparse_slot.h"

namespace fidelis {
namespace {

bool includes_range(std::span<const uint32_t> sample_groups, SampleGroupRange range) {
  return std::ranges::lower_bound(sample_groups, range.first_index + range.count) -
             std::ranges::lower_bound(sample_groups, range.first_index) ==
         range.count;
}

/// Whether the chunk was built from the present tiles, and they hold no withdrawn sample.
bool is_current(const Batch& batch, const BatchIndex& index, uint32_t site_group,
                const StoredStripe& stripe, const SparseSlotExtent& extent) {
  const std::span withdrawn(batch.record.withdrawn_sample_indexes().data(),
                            batch.record.withdrawn_sample_indexes_size());
  // Only an erasure of samples replaces a tile.
  if (withdrawn.empty()) return true;
  const SampleGroupRange groups{extent.first_sample_group_index, extent.sample_group_count};
  const size_t erased_count = std::min<size_t>(stripe.erased_sample_count, withdrawn.size());
  if (contains_any_sample(*batch.manifest, groups, withdrawn.subspan(erased_count))) return false;
  uint64_t version_sum = 0;
  for (uint32_t offset = 0; offset < groups.count; ++offset) {
    const SlotPosition tile = index.get_tile_slot(site_group, groups.first_index + offset);
    version_sum += batch.stripes[tile.stripe_index]->data_slots[tile.slot_index].version;
  }
  return version_sum == extent.tile_version_sum;
}

}  // namespace

std::vector<SelectedSparseSlot> select_sparse_slots(const Batch& batch, const BatchIndex& index,
                                                    std::span<const uint32_t> site_groups,
                                                    std::span<const uint32_t> sample_groups) {
  const SparseLayout& layout = index.get_sparse_layout();
  std::vector<SampleGroupRange> ranges;
  for (uint32_t range_index = 0; range_index < layout.get_range_count(); ++range_index) {
    const SampleGroupRange range = layout.get_range(range_index);
    if (includes_range(sample_groups, range)) ranges.push_back(range);
  }
  std::vector<SelectedSparseSlot> slots;
  for (const uint32_t site_group : site_groups) {
    const auto add_slot = [&](SlotPosition position, SampleGroupRange range) {
      const StoredStripe& stripe = *batch.stripes[position.stripe_index];
      const auto extent =
          std::ranges::find(stripe.sparse_slots, kFirstSparseSlotIndex + position.slot_index,
                            &SparseSlotExtent::slot_index);
      if (extent != stripe.sparse_slots.end() &&
          extent->first_sample_group_index == range.first_index &&
          extent->sample_group_count == range.count &&
          is_current(batch, index, site_group, stripe, *extent)) {
        slots.push_back({position.stripe_index, &*extent, stripe.get_serialized_slot(*extent)});
      }
    };
    if (layout.has_counts_chunks && sample_groups.size() == layout.sample_group_count) {
      add_slot(index.get_site_slot(site_group), {0, layout.sample_group_count});
    }
    for (const SampleGroupRange range : ranges) {
      add_slot(index.get_tile_slot(site_group, range.first_index), range);
    }
  }
  return slots;
}

}  // namespace fidelis
