#pragma once

#include <optional>
#include <span>
#include <vector>

#include "codec/byte_column.h"

namespace fidelis {

/// One INFO key of consecutive sites.
struct InfoKeyColumn {
  int32_t key_index = 0;
  /// Per site, the typed key and the typed value as in BCF; empty where the site lacks the key.
  ByteColumn pairs;

  bool operator==(const InfoKeyColumn&) const = default;
};

/// The INFO of consecutive sites, in one of two forms. **By key**, which scans prefer, a site's
/// INFO is the concatenation of its values in `keys`. **By site**, which can also hold repeated
/// keys and sites that disagree on their order, `keys` is empty.
struct InfoColumn {
  std::vector<uint16_t> pair_counts;
  /// By site: INFO as in a BCF record, pairs of a typed key and a typed value. By key: no values.
  ByteColumn pairs;
  std::vector<InfoKeyColumn> keys;

  bool is_by_key() const { return !keys.empty(); }
  /// Calls `visit_bytes` with consecutive parts of the site's INFO, each of whole pairs.
  template <typename Visitor>
  void visit_site(size_t site_index, const Visitor& visit_bytes) const {
    if (!is_by_key()) visit_bytes(pairs.get_value(site_index));
    for (const InfoKeyColumn& key : keys) visit_bytes(key.pairs.get_value(site_index));
  }
  /// As the methods of ByteColumn. The forms of the two columns may differ. Without `keeps_keys`
  /// the result is by site.
  void append_values(const InfoColumn& source, size_t first_index, size_t count,
                     bool keeps_keys = true);
  InfoColumn gather_values(std::span<const uint32_t> indexes) const;
  size_t get_memory_size() const;

  /// Whether the sites have the same INFO, in either form.
  bool operator==(const InfoColumn& other) const;
};

/// Converts `info` to the form by site.
void interleave_info(InfoColumn& info);

/// Whether so many keys are dense enough for the form by key, which has an offset per key and site.
constexpr bool fits_key_columns(size_t key_count, size_t pair_count, size_t site_count) {
  return key_count <= 32 + (4 * pair_count / site_count);
}

/// Returns the keys of `key_lists` in an order that agrees with every list. Returns nothing when
/// two lists contradict each other, or one repeats a key.
std::optional<std::vector<int32_t>> find_common_key_order(
    std::span<const std::vector<int32_t>> key_lists);

}  // namespace fidelis
