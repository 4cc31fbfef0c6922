#pragma once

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
