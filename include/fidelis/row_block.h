#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string_view>
#include <vector>

#include "fidelis/data_types.h"  // IWYU pragma: export

#pragma GCC visibility push(default)
namespace fidelis::api {

/// The elements of a vector, little-endian and without alignment.
struct TypedValue {
  FieldShape shape;
  std::span<const uint8_t> data;
};

/// Consecutive sites of one batch, ascending by position. A getter returns nothing, or "", for a
/// column that the request left out. Key indexes are those of ScanBatch::list_key_names().
class SiteBlock {
 public:
  struct State;
  explicit SiteBlock(std::shared_ptr<const State> state);

  /// Zero-based; -1 for POS 0.
  std::span<const int64_t> positions;
  /// The exclusive end, which is INFO/END where that is valid, minus the position.
  std::span<const uint32_t> reference_lengths;
  /// REF included.
  std::span<const uint16_t> allele_counts;

  uint32_t get_site_count() const { return static_cast<uint32_t>(positions.size()); }
  /// Allele 0 is REF.
  std::string_view get_allele(uint32_t site_index, uint32_t allele_index) const;
  /// "" where the record has none.
  std::string_view get_id(uint32_t site_index) const;
  /// Returns nothing for a missing QUAL too.
  std::optional<float> get_quality(uint32_t site_index) const;
  /// Returns the key indexes of FILTER.
  std::vector<int32_t> list_filters(uint32_t site_index) const;
  /// A Flag has no elements.
  std::optional<TypedValue> find_info(uint32_t site_index, int32_t key_index) const;

 private:
  std::shared_ptr<const State> state_;
};

struct CellBlock {
  uint32_t site_count = 0;
  uint32_t sample_count = 0;
  /// One per ScanBatch::field_names, unless the block has no site.
  std::vector<FieldColumn> columns;
};

/// The records that one batch contributes to a RowBlock. Site i of `sites` is site i of `cells`.
struct BatchRows {
  /// Never null. It keeps the rows of `cells` alive too.
  std::shared_ptr<const SiteBlock> sites;
  CellBlock cells;
  /// Per row, its site or kNoSite.
  std::vector<uint32_t> site_indexes;
};

/// Consecutive stored rows on one contig. The rows of one position are never split between blocks.
/// A block owns its data, and may outlive the scan.
struct RowBlock {
  /// Counts the scan's blocks from 0, in row order.
  uint64_t sequence_number = 0;
  /// Index into ScanSnapshot::contigs.
  uint32_t contig_index = 0;
  /// At least 1.
  uint32_t row_count = 0;
  /// One per element of ScanSnapshot::batches.
  std::vector<BatchRows> batches;
};

}  // namespace fidelis::api
#pragma GCC visibility pop
