#include "codec/site_projection.h"

#include <algorithm>

#include "codec/site_streams.h"
#include "codec/typed_value.h"

namespace fidelis {
namespace {

void filter_key_columns(const InfoKeyFilter& filter, InfoColumn& info) {
  std::vector<uint32_t> presence(info.pair_counts.size());
  for (auto& [key_index, pairs] : info.keys) {
    if (filter.reads_values(key_index)) continue;
    for (size_t site = 0; site < presence.size(); ++site) presence[site] = pairs.has_value(site);
    if (filter.keeps_key(key_index)) {
      pairs = make_valueless_pairs(key_index, presence.size(), presence);
      continue;
    }
    for (size_t site = 0; site < presence.size(); ++site) info.pair_counts[site] -= presence[site];
  }
  std::erase_if(info.keys,
                [&](const InfoKeyColumn& key) { return !filter.keeps_key(key.key_index); });
  if (info.keys.empty()) info.pairs.offsets.resize(presence.size() + 1);
}

void filter_site_pairs(const InfoKeyFilter& filter, InfoColumn& info) {
  ByteColumn kept;
  for (size_t site = 0; site < info.pair_counts.size(); ++site) {
    uint16_t pair_count = 0;
    ByteReader reader(info.pairs.get_value(site));
    while (const std::optional<InfoPair> pair = read_info_pair(reader)) {
      if (!filter.keeps_key(pair->key_index)) continue;
      ++pair_count;
      if (filter.reads_values(pair->key_index)) {
        append_bytes(kept.bytes, pair->bytes);
      } else {
        append_bytes(kept.bytes, make_valueless_pair(pair->key_index));
      }
    }
    info.pair_counts[site] = pair_count;
    kept.finish_value();
  }
  info.pairs = std::move(kept);
}

}  // namespace

bool InfoKeyFilter::keeps_key(int32_t key_index) const {
  return std::ranges::binary_search(key_indexes, key_index) == lists_kept_keys;
}

bool InfoKeyFilter::reads_values(int32_t key_index) const {
  return keeps_key(key_index) && !std::ranges::binary_search(valueless_key_indexes, key_index);
}

void InfoKeyFilter::filter_info(InfoColumn& info) const {
  if (*this == InfoKeyFilter()) return;
  info.is_by_key() ? filter_key_columns(*this, info) : filter_site_pairs(*this, info);
}

Bytes make_valueless_pair(int32_t key_index) {
  Bytes pair;
  append_typed_integer(pair, key_index);
  append_type_descriptor(pair, {});
  return pair;
}

ByteColumn make_valueless_pairs(int32_t key_index, size_t site_count,
                                std::span<const uint32_t> presence) {
  const Bytes pair = make_valueless_pair(key_index);
  ByteColumn column{std::vector<uint32_t>(site_count + 1)};
  codec::run_vectorized([presence, offsets = std::span(column.offsets).subspan(1),
                         size_bytes = static_cast<uint32_t>(pair.size())] {
    uint32_t end = 0;
    if (presence.empty()) {
      for (uint32_t& offset : offsets) offset = end += size_bytes;
    }
    for (size_t site = 0; site < presence.size(); ++site)
      offsets[site] = end += presence[site] * size_bytes;
  });
  column.bytes.reserve(column.offsets.back() + kCopySizeBytes);
  column.bytes.resize(column.offsets.back());
  repeat_bytes(pair, column.bytes);
  return column;
}

}  // namespace fidelis
