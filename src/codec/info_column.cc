#include "codec/info_column.h"

#include <algorithm>
#include <array>
#include <map>

#include "codec/column_joiner.h"
#include "codec/short_copy.h"

namespace fidelis {
namespace {

std::vector<int32_t> list_keys(const InfoColumn& info) {
  std::vector<int32_t> key_indexes;
  key_indexes.reserve(info.keys.size());
  for (const InfoKeyColumn& key : info.keys) key_indexes.push_back(key.key_index);
  return key_indexes;
}

/// Gives `output` a column for each key of `source`, in an order that suits both. Returns false
/// when their concatenation has no form by key.
bool add_key_columns(InfoColumn& output, const InfoColumn& source) {
  if (!output.pairs.bytes.empty() || !source.pairs.bytes.empty()) return false;
  if (std::ranges::equal(output.keys, source.keys, {}, &InfoKeyColumn::key_index,
                         &InfoKeyColumn::key_index)) {
    return output.is_by_key();
  }
  const auto order = find_common_key_order(std::array{list_keys(output), list_keys(source)});
  if (!order) return false;
  std::vector<InfoKeyColumn> keys;
  auto old_key = output.keys.begin();
  for (const int32_t key_index : *order) {
    if (old_key != output.keys.end() && old_key->key_index == key_index) {
      keys.push_back(std::move(*old_key++));
    } else {
      keys.push_back({key_index, {std::vector<uint32_t>(output.pair_counts.size() + 1)}});
    }
  }
  output.keys = std::move(keys);
  output.pairs = {};
  return true;
}

void append_joined_keys(ByteColumn& output, std::span<const InfoKeyColumn> keys, size_t first_index,
                        size_t count) {
  size_t size_bytes = output.bytes.size();
  for (const InfoKeyColumn& key : keys)
    size_bytes += key.pairs.offsets[first_index + count] - key.pairs.offsets[first_index];
  output.bytes.resize(size_bytes);
  output.offsets.reserve(output.offsets.size() + count);
  uint8_t* end = output.bytes.data() + output.offsets.back();
  for (size_t index = first_index; index < first_index + count; ++index) {
    for (const InfoKeyColumn& key : keys) end = copy_bytes(key.pairs.get_value(index), end);
    output.offsets.push_back(end - output.bytes.data());
  }
}

}  // namespace

void InfoColumn::append_values(const InfoColumn& source, size_t first_index, size_t count,
                               bool keeps_keys) {
  if (source.pair_counts.empty()) return;
  if (keeps_keys && add_key_columns(*this, source)) {
    auto source_key = source.keys.begin();
    for (auto& [key_index, column] : keys) {
      if (source_key != source.keys.end() && source_key->key_index == key_index) {
        column.append_values((source_key++)->pairs, first_index, count);
      } else {
        column.offsets.resize(column.offsets.size() + count, column.offsets.back());
      }
    }
  } else {
    interleave_info(*this);
    pairs.append_values(source.pairs, first_index, count);
    if (source.is_by_key()) append_joined_keys(pairs, source.keys, first_index, count);
  }
  const auto added = std::span(source.pair_counts).subspan(first_index, count);
  pair_counts.insert(pair_counts.end(), added.begin(), added.end());
}

InfoColumn InfoColumn::gather_values(std::span<const uint32_t> indexes) const {
  if (pair_counts.empty()) return {};
  InfoColumn result{fidelis::gather_values(pair_counts, indexes), pairs.gather_values(indexes)};
  for (const InfoKeyColumn& key : keys)
    result.keys.push_back({key.key_index, key.pairs.gather_values(indexes)});
  return result;
}

size_t InfoColumn::get_memory_size() const {
  size_t size_bytes = (pair_counts.capacity() * sizeof(uint16_t)) + pairs.get_memory_size();
  for (const InfoKeyColumn& key : keys) size_bytes += sizeof(key) + key.pairs.get_memory_size();
  return size_bytes;
}

bool InfoColumn::operator==(const InfoColumn& other) const {
  if (!is_by_key()) {
    return other.is_by_key() ? other == *this
                             : pair_counts == other.pair_counts && pairs == other.pairs;
  }
  InfoColumn interleaved = *this;
  interleave_info(interleaved);
  return interleaved == other;
}

void interleave_info(InfoColumn& info) {
  if (!info.is_by_key()) return;
  ColumnJoiner joiner;
  for (const InfoKeyColumn& key : info.keys) joiner.add_column(key.pairs);
  info.pairs = joiner.join_rows(info.pair_counts.size());
  info.keys.clear();
}

std::optional<std::vector<int32_t>> find_common_key_order(
    std::span<const std::vector<int32_t>> key_lists) {
  struct Node {
    size_t predecessor_count = 0;
    std::vector<int32_t> successors;
  };
  std::map<int32_t, Node> nodes;
  for (const std::vector<int32_t>& keys : key_lists) {
    Node* previous = nullptr;
    for (const int32_t key : keys) {
      Node& node = nodes[key];
      if (previous != nullptr && std::ranges::count(previous->successors, key) == 0) {
        previous->successors.push_back(key);
        ++node.predecessor_count;
      }
      previous = &node;
    }
  }
  // A topological sort.
  std::vector<int32_t> order;
  for (const auto& [key, node] : nodes) {
    if (node.predecessor_count == 0) order.push_back(key);
  }
  for (size_t index = 0; index < order.size(); ++index) {
    for (const int32_t key : nodes[order[index]].successors) {
      if (--nodes[key].predecessor_count == 0) order.push_back(key);
    }
  }
  if (order.size() < nodes.size()) return std::nullopt;
  return order;
}

}  // namespace fidelis
