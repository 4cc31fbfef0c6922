#pragma once

#include <optional>
#include <vector>

#include "codec/info_column.h"

namespace fidelis::packed_sites {

/// Bounds the number of keys times the number of sites of a page that is stored by key.
constexpr size_t kMaxKeyOffsetCount = size_t{1} << 24;

/// The pairs of one key, which point into an InfoColumn.
struct KeyPairs {
  int32_t key_index = 0;
  /// Ascending.
  std::vector<uint32_t> site_indexes;
  std::vector<ByteSpan> pairs;
};

/// Splits `info` so that each site's pairs are in the order of the result. A key
/// has several elements if sites repeat it or disagree on its order. Returns nothing when that
/// takes many elements, when the keys are too sparse, or when a pair is malformed.
std::optional<std::vector<KeyPairs>> split_info(const InfoColumn& info);

}  // namespace fidelis::packed_sites
