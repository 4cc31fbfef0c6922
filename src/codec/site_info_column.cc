#include <algorithm>
#include <unordered_map>

#include "codec/site_page.h"
#include "codec/site_values.h"
#include "codec/typed_value.h"

namespace fidelis {
namespace {

/// A site's key list holds one of these per pair; keys are numbered by first use in the page.
using KeyNumber = uint16_t;
constexpr size_t kMaxKeyCount = size_t{1} << 16;
/// A typed key and a type descriptor.
constexpr size_t kMinPairSizeBytes = 3;

template <typename Function>
void visit_keys(ByteSpan keys, Function function) {
  for (size_t offset = 0; offset + sizeof(KeyNumber) <= keys.size(); offset += sizeof(KeyNumber)) {
    function(load_unaligned<KeyNumber>(keys.data() + offset));
  }
}

/// Returns how many pairs each key has in the page.
std::vector<size_t> count_pairs(const DictionaryColumn& key_lists) {
  if (key_lists.size_bytes == 0) return {};
  std::vector<size_t> site_counts(key_lists.get_entry_count());
  // Counted in runs, because most sites have one list, whose increments would wait for each other.
  const std::span<const uint32_t> indexes = key_lists.entry_indexes;
  for (auto run = indexes.begin(); run != indexes.end();) {
    const auto run_end =
        std::find_if(run, indexes.end(), [&](uint32_t index) { return index != *run; });
    site_counts[*run] += run_end - run;
    run = run_end;
  }
  std::vector<size_t> pair_counts;
  for (uint32_t entry_index = 0; entry_index < site_counts.size(); ++entry_index) {
    visit_keys(key_lists.get_entry(entry_index), [&](size_t key) {
      if (key >= pair_counts.size()) pair_counts.resize(key + 1);
      pair_counts[key] += site_counts[entry_index];
    });
  }
  return pair_counts;
}

/// Keeps the key lists and the pairs of `rows`.
void select_rows(PageRows rows, DictionaryColumn& key_lists,
                 std::vector<DictionaryColumn>& pairs_by_key) {
  std::vector<std::vector<uint32_t>> selected_pairs(pairs_by_key.size());
  std::vector<uint32_t> pair_counts(pairs_by_key.size());
  const uint32_t* const list_indexes = key_lists.entry_indexes.data();
  uint32_t site = 0;
  for (const uint32_t row : rows) {
    // Most sites have the list of their predecessor.
    while (site < row) {
      const uint32_t first_site = site;
      while (site < row && list_indexes[site] == list_indexes[first_site]) ++site;
      visit_keys(key_lists.get_entry(list_indexes[first_site]),
                 [&](size_t key) { pair_counts[key] += site - first_site; });
    }
    visit_keys(key_lists.get_entry(list_indexes[site++]),
               [&](size_t key) { selected_pairs[key].push_back(pair_counts[key]++); });
  }
  key_lists.select_values(rows);
  for (size_t key = 0; key < pairs_by_key.size(); ++key)
    pairs_by_key[key].select_values(selected_pairs[key]);
}

void interleave_pairs(const DictionaryColumn& key_lists,
                      const std::vector<DictionaryColumn>& pairs_by_key, InfoColumn& column) {
  std::vector<ValueCursor> cursor_storage(pairs_by_key.begin(), pairs_by_key.end());
  ValueCursor* const cursors = cursor_storage.data();
  ValueCursor key_cursor(key_lists);
  uint8_t* const start = column.pairs.bytes.data();
  uint8_t* destination = start;
  uint32_t* offset = column.pairs.offsets.data();
  for (uint16_t& pair_count : column.pair_counts) {
    const ByteSpan keys = key_cursor.take_value();
    visit_keys(keys, [&](size_t key) { destination = cursors[key].copy_value(destination); });
    pair_count = static_cast<uint16_t>(keys.size() / sizeof(KeyNumber));
    *++offset = static_cast<uint32_t>(destination - start);
  }
}

/// Returns false when the sites have no form by key.
bool expand_keys(const DictionaryColumn& key_lists,
                 const std::vector<DictionaryColumn>& pairs_by_key, const InfoKeyFilter& filter,
                 InfoColumn& column) {
  const size_t site_count = column.pair_counts.size();
  const size_t list_count = key_lists.get_entry_count();
  if (!fits_key_columns(pairs_by_key.size(), key_lists.size_bytes / sizeof(KeyNumber), site_count))
    return false;
  std::vector<std::vector<int32_t>> lists(list_count);
  // Element key * list_count + list_index.
  Bytes has_key(pairs_by_key.size() * list_count);
  for (size_t index = 0; index < list_count; ++index) {
    visit_keys(key_lists.get_entry(index), [&](KeyNumber key) {
      lists[index].push_back(key);
      has_key[(key * list_count) + index] = 1;
    });
  }
  const std::optional<std::vector<int32_t>> order = find_common_key_order(lists);
  if (!order) return false;
  const uint32_t* const list_indexes = key_lists.entry_indexes.data();
  std::vector<InfoKeyColumn> keys;
  std::vector<uint16_t> list_pair_counts(list_count);
  for (const int32_t key : *order) {
    const DictionaryColumn& values = pairs_by_key[key];
    if (values.entry_indexes.size() == 0) continue;
    ByteReader first_pair(ValueCursor(values).take_value());
    const std::optional<int32_t> key_index = read_typed_integer(first_pair);
    if (!key_index) return false;
    if (!filter.keeps_key(*key_index)) continue;
    for (size_t index = 0; index < list_count; ++index)
      list_pair_counts[index] += has_key[(key * list_count) + index];
    const auto write_pair = [list_indexes, is_listed = &has_key[key * list_count],
                             cursor = ValueCursor(values)](size_t site, uint8_t* output) mutable {
      return is_listed[list_indexes[site]] != 0 ? cursor.copy_value(output) : output;
    };
    keys.push_back({*key_index, build_byte_column(site_count, values.size_bytes, write_pair)});
  }
  column.keys = std::move(keys);
  for (size_t site = 0; site < site_count; ++site)
    column.pair_counts[site] = list_pair_counts[list_indexes[site]];
  if (!column.is_by_key()) column.pairs.offsets.resize(site_count + 1);
  return true;
}

}  // namespace

Status append_info_column(Bytes& output, const InfoColumn& column) {
  if (column.is_by_key()) {
    InfoColumn interleaved = column;
    interleave_info(interleaved);
    return append_info_column(output, interleaved);
  }
  std::unordered_map<int32_t, size_t> key_numbers;
  std::vector<std::vector<ByteSpan>> pairs_by_key;
  ByteColumn key_lists;
  for (size_t site = 0; site < column.pair_counts.size(); ++site) {
    ByteReader reader(column.pairs.get_value(site));
    for (size_t index = 0; index < column.pair_counts[site]; ++index) {
      const std::optional<InfoPair> pair = read_info_pair(reader);
      if (!pair || pairs_by_key.size() == kMaxKeyCount) {
        return make_error(ErrorCode::kInvalidArgument,
                          "INFO pair {} of site {} is malformed, or the page has {} keys", index,
                          site, kMaxKeyCount);
      }
      const auto [found, is_new] = key_numbers.try_emplace(pair->key_index, pairs_by_key.size());
      if (is_new) pairs_by_key.emplace_back();
      pairs_by_key[found->second].push_back(pair->bytes);
      append_fixed(key_lists.bytes, static_cast<KeyNumber>(found->second));
    }
    key_lists.finish_value();
  }
  append_byte_column(output, key_lists);
  for (const std::vector<ByteSpan>& pairs : pairs_by_key) append_values(output, pairs);
  return {};
}

Result<InfoColumn> read_info_column(ByteReader& reader, size_t site_count, PageRows rows,
                                    const InfoKeyFilter& filter) {
  DictionaryColumn key_lists =
      FIDELIS_TRY(read_values(reader, site_count, kMaxPageColumnSizeBytes));
  std::vector<DictionaryColumn> pairs_by_key;
  size_t size_bytes = 0;
  for (const size_t pair_count : count_pairs(key_lists)) {
    const size_t available_bytes = kMaxPageColumnSizeBytes - size_bytes;
    if (pair_count * kMinPairSizeBytes > available_bytes) {
      return make_site_corruption_error("INFO pair count");
    }
    pairs_by_key.push_back(FIDELIS_TRY(read_values(reader, pair_count, available_bytes, &filter)));
    size_bytes += pairs_by_key.back().size_bytes;
  }
  if (!rows.empty()) {
    select_rows(rows, key_lists, pairs_by_key);
    site_count = rows.size();
    size_bytes = 0;
    for (const DictionaryColumn& pairs : pairs_by_key) size_bytes += pairs.size_bytes;
  }
  InfoColumn column;
  column.pair_counts.resize(site_count);
  if (!pairs_by_key.empty() && expand_keys(key_lists, pairs_by_key, filter, column)) return column;
  column.pairs.offsets.resize(site_count + 1);
  if (pairs_by_key.empty()) return column;
  column.pairs.bytes.resize(size_bytes + kCopySizeBytes);
  interleave_pairs(key_lists, pairs_by_key, column);
  column.pairs.bytes.resize(size_bytes);
  filter.filter_info(column);
  return column;
}

}  // namespace fidelis
