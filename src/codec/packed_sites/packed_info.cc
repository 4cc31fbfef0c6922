#include "codec/packed_sites/packed_info.h"

#include <algorithm>
#include <numeric>

#include "codec/packed_sites/info_layout.h"
#include "codec/packed_sites/packed_values.h"
#include "codec/site_values.h"

namespace fidelis::packed_sites {
namespace {

constexpr size_t kInfoColumnIndex = kSiteColumnCount - 1;

enum class InfoForm : uint8_t {
  kByKey,
  /// For the pages that split_info() refuses: the encoding of format 1.
  kByKeyList,
};

/// The pairs of one key in some sites.
struct PackedKey {
  int32_t key_index = 0;
  uint32_t pair_count = 0;
  /// Per site 1 or 0. Empty when every site has the key.
  Integers presence;
  /// Absent for a valueless key.
  std::optional<PackedValues> pairs;

  /// Returns the indexes of the pairs of `rows`, and keeps only their presence.
  Integers select_presence(PageRows rows) {
    const Integers ranks(presence.size());
    std::exclusive_scan(presence.begin(), presence.end(), ranks.begin(), 0U);
    presence = gather_elements(presence, rows);
    Integers pair_indexes(rows.size());
    size_t count = 0;
    for (size_t index = 0; index < rows.size(); ++index) {
      pair_indexes[count] = ranks[rows[index]];
      count += presence[index];
    }
    pair_indexes.truncate_elements(count);
    if (count == rows.size()) presence = {};
    return pair_indexes;
  }

  /// `bytes` is working memory, whose capacity serves the next key too.
  void append_key(EncodedColumns& output, Bytes& bytes) const {
    Bytes& layout = output[kInfoColumnIndex];
    append_varint(layout, key_index);
    append_varint(layout, pair_count);
    bytes.clear();
    if (presence.size() != 0) {
      append_packed_integers(bytes, presence);
      append_sized_bytes(layout, bytes);
    }
    // Keys that share a column find their pairs by position, so each takes one.
    bytes.clear();
    if (pairs) pairs->append_values(bytes);
    append_sized_bytes(output[get_key_column_index(key_index)], bytes);
  }

  Result<ByteColumn> unpack_pairs(size_t site_count, size_t max_size_bytes) {
    if (!pairs) return make_valueless_pairs(key_index, site_count, presence);
    ByteColumn column = FIDELIS_TRY(std::move(*pairs).unpack_column(max_size_bytes));
    if (presence.size() == 0) return column;
    std::vector<uint32_t> site_offsets(site_count + 1);
    const uint32_t* pair_offset = column.offsets.data();
    for (uint32_t* offset = site_offsets.data(); const uint32_t is_present : presence)
      *++offset = *(pair_offset += is_present);
    column.offsets = std::move(site_offsets);
    return column;
  }
};

Result<Integers> read_presence(ByteSpan bytes, uint32_t site_count, uint32_t pair_count) {
  ByteReader reader(bytes);
  Integers presence = FIDELIS_TRY(read_packed_integers(reader, site_count));
  FIDELIS_TRY(check_column_end(reader));
  if (find_maximum(presence) != 1 ||
      std::reduce(presence.begin(), presence.end(), 0U) != pair_count) {
    return make_site_corruption_error("INFO pair count");
  }
  return presence;
}

/// Calls `visit_key` with each kept key, the bytes of its presence, and a reader of its pairs.
template <typename Visitor>
Status visit_stored_keys(const StoredPage& stored, const InfoKeyFilter& filter,
                         const Visitor& visit_key) {
  const uint32_t site_count = stored.page.site_count;
  ColumnSpans remaining = stored.columns;
  ByteReader layout(stored.columns[kInfoColumnIndex].subspan(1));
  for (size_t key_count = 1; !layout.get_remaining().empty(); ++key_count) {
    const uint64_t key_index = layout.read_varint();
    const uint64_t pair_count = layout.read_varint();
    const ByteSpan presence = pair_count < site_count ? read_sized_bytes(layout) : ByteSpan();
    if (layout.has_failed() || key_index > INT32_MAX || pair_count == 0 ||
        pair_count > site_count || key_count > kMaxKeyOffsetCount / site_count) {
      return make_site_corruption_error("INFO key");
    }
    PackedKey key{static_cast<int32_t>(key_index), static_cast<uint32_t>(pair_count)};
    // A column that was not read is empty, and so are then the pairs.
    ByteSpan& key_column = remaining[get_key_column_index(key.key_index)];
    ByteReader key_reader(key_column);
    ByteReader pair_reader(read_sized_bytes(key_reader));
    key_column = key_reader.get_remaining();
    if (filter.keeps_key(key.key_index)) FIDELIS_TRY(visit_key(key, presence, pair_reader));
  }
  return {};
}

/// Calls `visit_key` with each kept key that one of `rows` has.
template <typename Visitor>
Status visit_keys(const StoredPage& stored, const InfoKeyFilter& filter, PageRows rows,
                  const Visitor& visit_key) {
  const uint32_t site_count = stored.page.site_count;
  return visit_stored_keys(
      stored, filter, [&](PackedKey& key, ByteSpan presence, ByteReader& pair_reader) -> Status {
        const uint32_t pair_count = key.pair_count;
        if (pair_count < site_count) {
          key.presence = FIDELIS_TRY(read_presence(presence, site_count, pair_count));
        }
        Integers selected_pairs;
        IndexSpan pair_indexes = rows;
        if (!rows.empty()) {
          if (pair_count < site_count) pair_indexes = selected_pairs = key.select_presence(rows);
          if (pair_indexes.empty()) return {};
          key.pair_count = pair_indexes.size();
        }
        if (filter.reads_values(key.key_index)) {
          key.pairs = FIDELIS_TRY(PackedValues::read_values(pair_reader, pair_count, pair_indexes));
          FIDELIS_TRY(check_column_end(pair_reader));
        }
        return visit_key(key);
      });
}

Result<InfoForm> read_form(const StoredPage& stored) {
  const ByteSpan layout = stored.columns[kInfoColumnIndex];
  if (layout.empty() || layout[0] > static_cast<uint8_t>(InfoForm::kByKeyList)) {
    return make_site_corruption_error("INFO form");
  }
  return static_cast<InfoForm>(layout[0]);
}

Result<InfoColumn> decode_key_lists(const StoredPage& stored, const InfoKeyFilter& filter,
                                    PageRows rows) {
  ByteReader reader(stored.columns[kInfoColumnIndex].subspan(1));
  InfoColumn info = FIDELIS_TRY(read_info_column(reader, stored.page.site_count, rows, filter));
  FIDELIS_TRY(check_column_end(reader));
  return info;
}

bool has_repeated_key(const InfoColumn& info) {
  std::vector<int32_t> key_indexes;
  key_indexes.reserve(info.keys.size());
  for (const InfoKeyColumn& key : info.keys) key_indexes.push_back(key.key_index);
  std::ranges::sort(key_indexes);
  return std::ranges::adjacent_find(key_indexes) != key_indexes.end();
}

}  // namespace

Status encode_info(const InfoColumn& info, EncodedSitePage& encoded) {
  const std::optional<std::vector<KeyPairs>> keys = split_info(info);
  Bytes& layout = encoded.columns[kInfoColumnIndex];
  layout = {static_cast<uint8_t>(keys ? InfoForm::kByKey : InfoForm::kByKeyList)};
  if (!keys) return append_info_column(layout, info);
  Bytes bytes;
  for (const auto& [key_index, site_indexes, pairs] : *keys) {
    PackedKey key{.key_index = key_index,
                  .pair_count = static_cast<uint32_t>(pairs.size()),
                  .pairs = PackedValues(pairs, ValueSyntax::kInfoPair)};
    if (pairs.size() < info.pair_counts.size()) {
      key.presence = Integers(info.pair_counts.size());
      std::ranges::fill(key.presence, 0);
      for (const uint32_t site_index : site_indexes) key.presence[site_index] = 1;
    }
    key.append_key(encoded.columns, bytes);
    encoded.info_key_indexes.push_back(key_index);
  }
  return {};
}

Result<InfoColumn> decode_info_rows(const StoredPage& stored, const InfoKeyFilter& filter,
                                    PageRows rows) {
  if (FIDELIS_TRY(read_form(stored)) == InfoForm::kByKeyList) {
    return decode_key_lists(stored, filter, rows);
  }
  const size_t site_count = rows.empty() ? stored.page.site_count : rows.size();
  InfoColumn info{std::vector<uint16_t>(site_count)};
  uint16_t* const pair_counts = info.pair_counts.data();
  uint16_t full_key_count = 0;
  size_t available_bytes = kMaxPageColumnSizeBytes;
  FIDELIS_TRY(visit_keys(stored, filter, rows, [&](PackedKey& key) -> Status {
    ByteColumn pairs = FIDELIS_TRY(key.unpack_pairs(site_count, available_bytes));
    available_bytes -= std::min(available_bytes, pairs.bytes.size());
    info.keys.push_back({key.key_index, std::move(pairs)});
    full_key_count += key.presence.size() == 0 ? 1 : 0;
    for (uint16_t* count = pair_counts; const uint32_t is_present : key.presence)
      *count++ += is_present;
    return {};
  }));
  for (uint16_t& count : info.pair_counts) count += full_key_count;
  if (info.keys.empty()) info.pairs.offsets.resize(site_count + 1);
  if (has_repeated_key(info)) interleave_info(info);
  return info;
}

Result<uint64_t> measure_info(const StoredPage& stored, const InfoKeyFilter& filter) {
  if (FIDELIS_TRY(read_form(stored)) == InfoForm::kByKeyList) {
    return FIDELIS_TRY(decode_key_lists(stored, filter, {})).get_memory_size();
  }
  uint64_t size_bytes = 0;
  FIDELIS_TRY(visit_stored_keys(
      stored, filter,
      [&](const PackedKey& key, ByteSpan /*presence*/, const ByteReader& pair_reader) -> Status {
        size_bytes += stored.page.site_count * sizeof(uint32_t);
        if (filter.reads_values(key.key_index))
          size_bytes += FIDELIS_TRY(PackedValues::measure_values(pair_reader, key.pair_count));
        return {};
      }));
  return size_bytes;
}

Status select_info_rows(const StoredPage& stored, const InfoKeyFilter& filter, PageRows rows,
                        EncodedColumns& output) {
  const InfoForm form = FIDELIS_TRY(read_form(stored));
  output[kInfoColumnIndex] = {static_cast<uint8_t>(form)};
  if (form == InfoForm::kByKeyList) {
    return append_info_column(output[kInfoColumnIndex],
                              FIDELIS_TRY(decode_key_lists(stored, filter, rows)));
  }
  Bytes bytes;
  return visit_keys(stored, filter, rows, [&](const PackedKey& key) {
    key.append_key(output, bytes);
    return Status();
  });
}

}  // namespace fidelis::packed_sites
