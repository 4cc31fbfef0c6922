#include "codec/packed_sites/info_layout.h"

#include <algorithm>

#include "codec/packed_sites/distinct_values.h"
#include "codec/typed_value.h"

namespace fidelis::packed_sites {
namespace {

/// Bounds the elements that a few sites with another order add.
constexpr size_t kMaxRepeatedKeyCount = 16;

using KeyList = std::vector<int32_t>;

/// Returns a list of which each of `key_lists` is a subsequence. `ranking` has the indexes of
/// `key_lists`, the most frequent first.
std::optional<KeyList> find_supersequence(std::span<const KeyList> key_lists,
                                          std::span<const uint32_t> ranking) {
  if (auto order = find_common_key_order(key_lists)) return order;
  KeyList order;
  size_t repeated_count = 0;
  for (const uint32_t list_index : ranking) {
    auto next = order.begin();
    for (const int32_t key : key_lists[list_index]) {
      auto found = std::find(next, order.end(), key);
      if (found == order.end()) {
        repeated_count += std::find(order.begin(), next, key) != next ? 1 : 0;
        if (repeated_count > kMaxRepeatedKeyCount) return std::nullopt;
        found = order.insert(next, key);
      }
      next = found + 1;
    }
  }
  return order;
}

std::vector<KeyPairs> list_key_pairs(const InfoColumn& info) {
  std::vector<KeyPairs> columns;
  for (const auto& [key_index, pairs] : info.keys) {
    KeyPairs column{key_index};
    column.site_indexes.reserve(info.pair_counts.size());
    column.pairs.reserve(info.pair_counts.size());
    for (uint32_t site = 0; site < info.pair_counts.size(); ++site) {
      if (!pairs.has_value(site)) continue;
      column.site_indexes.push_back(site);
      column.pairs.push_back(pairs.get_value(site));
    }
    if (!column.pairs.empty()) columns.push_back(std::move(column));
  }
  return columns;
}

}  // namespace

std::optional<std::vector<KeyPairs>> split_info(const InfoColumn& info) {
  const size_t site_count = info.pair_counts.size();
  if (info.is_by_key()) {
    if (info.keys.size() > kMaxKeyOffsetCount / site_count) return std::nullopt;
    return list_key_pairs(info);
  }
  size_t pair_count = 0;
  for (const uint16_t count : info.pair_counts) pair_count += count;
  const ScratchArray<int32_t> keys(pair_count);
  const Integers pair_sizes(pair_count);
  DistinctValues distinct_lists(site_count);
  std::vector<KeyList> key_lists;
  for (size_t site = 0, index = 0; site < site_count; ++site) {
    const std::span site_keys = keys.get_span().subspan(index, info.pair_counts[site]);
    ByteReader reader(info.pairs.get_value(site));
    for (int32_t& key : site_keys) {
      const std::optional<InfoPair> pair = read_info_pair(reader);
      if (!pair || pair->key_index < 0) return std::nullopt;
      key = pair->key_index;
      pair_sizes[index++] = pair->bytes.size();
    }
    const ByteSpan key_bytes(reinterpret_cast<uint8_t*>(site_keys.data()), site_keys.size_bytes());
    if (distinct_lists.add_value(key_bytes) == key_lists.size())
      key_lists.emplace_back(site_keys.begin(), site_keys.end());
  }
  const std::optional<KeyList> order = find_supersequence(key_lists, distinct_lists.rank_values(1));
  if (!order || order->size() > kMaxKeyOffsetCount / site_count ||
      !fits_key_columns(order->size(), pair_count, site_count)) {
    return std::nullopt;
  }

  std::vector<KeyPairs> columns;
  for (const int32_t key : *order) {
    KeyPairs& column = columns.emplace_back(KeyPairs{key});
    column.site_indexes.reserve(pair_count / order->size());
    column.pairs.reserve(pair_count / order->size());
  }
  for (uint32_t site = 0, index = 0; site < site_count; ++site) {
    const uint8_t* pair = info.pairs.get_value(site).data();
    auto column = columns.begin();
    for (const size_t end = index + info.pair_counts[site]; index < end; ++index, ++column) {
      while (column->key_index != keys[index]) ++column;
      column->site_indexes.push_back(site);
      column->pairs.emplace_back(pair, pair_sizes[index]);
      pair += pair_sizes[index];
    }
  }
  std::erase_if(columns, [](const KeyPairs& column) { return column.pairs.empty(); });
  return columns;
}

}  // namespace fidelis::packed_sites
