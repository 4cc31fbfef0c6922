#pragma once

#include <cstdint>
#include <vector>

#include "codec/info_column.h"
#include "fidelis/data_types.h"  // IWYU pragma: export

namespace fidelis {

constexpr SiteColumn get_site_column(size_t column_index) {
  return static_cast<SiteColumn>(1U << column_index);
}

/// Which pairs of SiteBlock::info are read. The default keeps all. The lists hold ascending
/// dictionary indexes.
struct InfoKeyFilter {
  /// The keys to omit, or with `lists_kept_keys` those to keep.
  std::vector<int32_t> key_indexes;
  bool lists_kept_keys = false;
  /// Kept keys whose values are not read. Their pairs have the value of a flag.
  std::vector<int32_t> valueless_key_indexes;

  bool keeps_key(int32_t key_index) const;
  bool reads_values(int32_t key_index) const;
  void filter_info(InfoColumn& info) const;

  auto operator<=>(const InfoKeyFilter&) const = default;
};

Bytes make_valueless_pair(int32_t key_index);
/// Returns the column of a valueless key. `presence` has 1 or 0 per site, and is empty if all have
/// it.
ByteColumn make_valueless_pairs(int32_t key_index, size_t site_count,
                                std::span<const uint32_t> presence);

/// What is read of each site.
struct SiteProjection {
  SiteColumnMask columns = kAllSiteColumns;
  InfoKeyFilter info_keys;

  bool has_column(SiteColumn column) const { return ((columns | kSiteCore) & column) != 0; }

  auto operator<=>(const SiteProjection&) const = default;
};

}  // namespace fidelis
