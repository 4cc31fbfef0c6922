#pragma once

#include <algorithm>
#include <span>
#include <string_view>

#include "base/byte_io.h"
#include "base/digest.h"
#include "codec/site_block.h"
#include "codec/typed_value.h"

namespace fidelis {

/// Clients and nodes must agree on it.
inline uint32_t hash_record_id(std::string_view id) {
  return load_unaligned<uint32_t>(compute_digest(view_as_bytes(id)).bytes.data());
}

/// As std::binary_search() in the ascending `hashes`. They are uniform, so interpolation takes a
/// few cache misses where bisection takes a dozen.
inline bool contains_id_hash(std::span<const uint32_t> hashes, uint32_t hash) {
  const auto size = static_cast<int64_t>(hashes.size());
  if (size == 0) return false;
  int64_t index = (hash * size) >> 32;
  for (int step = 0; step < 2; ++step) {
    const int64_t offset = ((int64_t{hash} - hashes[index]) * size) >> 32;
    index = std::clamp<int64_t>(index + offset, 0, size - 1);
  }
  int64_t first = index;
  int64_t last = index;
  for (int64_t step = 4; first > 0 && hashes[first] > hash; step *= 2)
    first = std::max<int64_t>(first - step, 0);
  for (int64_t step = 4; last < size - 1 && hashes[last] < hash; step *= 2)
    last = std::min(last + step, size - 1);
  return std::ranges::binary_search(hashes.subspan(first, last - first + 1), hash);
}

/// Calls `visit_id` with each of the semicolon-separated IDs of a record. `sites` has kSiteIds.
template <typename Visitor>
void visit_record_ids(const SiteBlock& sites, uint32_t site_index, const Visitor& visit_id) {
  ByteReader reader(sites.ids.get_value(site_index));
  std::string_view text = view_as_text(read_typed_value(reader).value_or(TypedValue{}).data);
  while (!text.empty()) {
    const std::string_view id = text.substr(0, text.find(';'));
    if (!id.empty() && id != ".") visit_id(id);
    text.remove_prefix(std::min(text.size(), id.size() + 1));
  }
}

}  // namespace fidelis
