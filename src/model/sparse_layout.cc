#include "model/sparse_layout.h"

#include <algorithm>

#include "codec/sparse/sparse_index.h"
#include "model/sparse_slot.h"

namespace fidelis {
namespace {

/// A sparse chunk then has about the size of a tile.
constexpr uint32_t kMaxTileCount = 17;
/// The tiles of a smaller batch are hardly larger than their counts.
constexpr uint32_t kMinSampleCount = 128;
/// The bytes of one tile over those that it adds to a sparse chunk.
constexpr uint64_t kSparseSizeRatio = 25;

}  // namespace

SparseLayout SparseLayout::choose_layout(const proto::Manifest& manifest) {
  const auto is_genotype = [](const auto& key) {
    return key.name() == "GT" || key.name() == "LGT";
  };
  const auto& starts = manifest.sample_group_starts();
  if (starts.empty() || *starts.rbegin() < kMinSampleCount ||
      std::ranges::none_of(manifest.format_keys(), is_genotype)) {
    return {};
  }
  return {.sample_group_count = static_cast<uint32_t>(starts.size() - 1),
          .has_sparse_chunks = std::ranges::any_of(
              manifest.format_keys(),
              [](const auto& key) { return !key.name().empty() && key.name() != "GT"; }),
          .has_counts_chunks = true};
}

uint32_t SparseLayout::get_range_count() const {
  return has_sparse_chunks ? (sample_group_count + kMaxTileCount - 1) / kMaxTileCount : 0;
}

SampleGroupRange SparseLayout::get_range(uint32_t range_index) const {
  const auto get_start = [&](uint64_t index) {
    return static_cast<uint32_t>(index * sample_group_count / get_range_count());
  };
  return {get_start(range_index), get_start(range_index + 1) - get_start(range_index)};
}

std::optional<proto::SparseSlot> SparseLayout::make_sparse_slot(const proto::Stripe& stripe,
                                                                uint32_t slot_index) const {
  const proto::Slot& data_slot = stripe.slots(static_cast<int>(slot_index));
  const bool has_only_counts = data_slot.kind() == proto::SLOT_KIND_SITE && has_counts_chunks;
  SampleGroupRange groups{0, sample_group_count};
  if (!has_only_counts) {
    if (data_slot.kind() != proto::SLOT_KIND_TILE || get_range_count() == 0) return std::nullopt;
    const uint64_t group_index = data_slot.sample_group_index();
    groups =
        get_range((group_index * get_range_count() + sample_group_count - 1) / sample_group_count);
    if (groups.first_index != group_index) return std::nullopt;
  }
  proto::SparseSlot slot;
  slot.set_slot_index(kFirstSparseSlotIndex + slot_index);
  slot.set_site_group_index(data_slot.site_group_index());
  slot.set_first_sample_group_index(groups.first_index);
  slot.set_sample_group_count(groups.count);
  slot.set_has_only_counts(has_only_counts);
  slot.set_format_version(kSparseFormatVersion);
  const uint64_t data_bytes = data_slot.primary().size_bytes();
  slot.mutable_primary()->set_size_bytes(
      1 + (has_only_counts ? data_bytes : data_bytes * groups.count / kSparseSizeRatio));
  if (has_only_counts) *slot.mutable_secondary() = slot.primary();
  return slot;
}

bool contains_any_sample(const proto::Manifest& manifest, SampleGroupRange groups,
                         std::span<const uint32_t> sample_indexes) {
  const auto& starts = manifest.sample_group_starts();
  const uint64_t end_index = uint64_t{groups.first_index} + groups.count;
  return std::ranges::any_of(sample_indexes, [&](uint32_t index) {
    return std::cmp_greater_equal(end_index, starts.size()) ||
           (index >= starts[static_cast<int>(groups.first_index)] &&
            index < starts[static_cast<int>(end_index)]);
  });
}

}  // namespace fidelis
