#pragma once

#include <optional>
#include <span>
#include <string>
#include <unordered_map>
#include <vector>

#include "base/digest.h"
#include "catalog/catalog_snapshot.h"
#include "model/region_set.h"
#include "model/sparse_layout.h"

namespace fidelis {

struct SlotPosition {
  uint32_t stripe_index : 24 = 0;
  uint32_t slot_index : 8 = 0;
};

/// Finds a complete batch's site groups by region, and its slots by group. Repair and erasure move
/// no slot, so it holds until a restripe is committed. Immutable.
class BatchIndex {
 public:
  static constexpr uint32_t kMaxStripeCount = 1 << 20;

  /// Errors: kInvalidArgument.
  static Status check_stripe_index(uint32_t stripe_index);

  /// Errors: kInvalidArgument unless the geometry of `manifest` is consistent, and the stripes of
  /// `batch` hold each of its site groups and tiles exactly once.
  static Result<BatchIndex> build_index(const proto::Manifest& manifest, const Batch& batch);

  /// These return ascending group indexes. `regions` without a contig is the whole genome.
  /// `sample_indexes` must be ascending and in range.
  /// With `is_continuation`, the result also covers a plan that preceded the measured block ends.
  std::vector<uint32_t> find_site_groups(const RegionSet& regions,
                                         bool is_continuation = false) const;
  std::vector<uint32_t> find_sample_groups(std::span<const uint32_t> sample_indexes) const;

  /// Equal for batches with the same contig names and lengths.
  const Digest& get_contigs_digest() const { return contigs_digest_; }
  uint32_t get_sample_group_count() const { return sample_group_starts_.size() - 1; }
  const SparseLayout& get_sparse_layout() const { return sparse_layout_; }
  SlotPosition get_site_slot(uint32_t site_group_index) const {
    return slots_[get_table_index(site_group_index, get_sample_group_count())];
  }
  SlotPosition get_tile_slot(uint32_t site_group_index, uint32_t sample_group_index) const {
    return slots_[get_table_index(site_group_index, sample_group_index)];
  }
  /// Returns nothing for a group that the batch lacks. No `sample_group_index` means the site slot.
  std::optional<SlotPosition> find_slot(uint32_t site_group_index,
                                        std::optional<uint32_t> sample_group_index) const;

 private:
  struct Span {
    PositionRange range;
    uint32_t site_group_index;
  };

  Status add_geometry(const proto::Manifest& manifest);
  Status add_slots(const Batch& batch, const proto::Manifest& manifest);
  size_t get_table_index(uint32_t site_group_index, uint32_t column_index) const {
    return size_t{site_group_index} * sample_group_starts_.size() + column_index;
  }

  Digest contigs_digest_;
  bool has_erased_ends_ = false;
  uint32_t site_group_count_ = 0;
  /// Those that are not abandoned.
  std::vector<uint32_t> site_group_indexes_;
  std::vector<uint32_t> sample_group_starts_;
  uint32_t min_group_sample_count_ = UINT32_MAX;
  SparseLayout sparse_layout_;
  std::unordered_map<std::string, std::vector<Span>> spans_by_contig_;
  /// A row per site group: its tiles, then its site slot.
  std::vector<SlotPosition> slots_;
};

}  // namespace fidelis
