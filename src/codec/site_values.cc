#include "codec/site_values.h"

#include <algorithm>
#include <numeric>
#include <string_view>
#include <unordered_map>
#include <utility>

#include "codec/site_page.h"
#include "codec/typed_value.h"

namespace fidelis {
namespace {

/// Entries of one size up to this are numbers, whose bytes compress best by position.
constexpr size_t kMaxTransposedSizeBytes = 16;

size_t get_common_prefix_size(std::span<const ByteSpan> values) {
  if (values.empty()) return 0;
  ByteSpan prefix = values[0];
  for (const ByteSpan value : values) {
    prefix = prefix.first(std::ranges::mismatch(prefix, value).in1 - prefix.begin());
  }
  return prefix.size();
}

bool has_transposed_suffixes(std::span<const uint32_t> sizes) {
  return !sizes.empty() && sizes[0] <= kMaxTransposedSizeBytes &&
         std::ranges::all_of(sizes, [&](uint32_t size) { return size == sizes[0]; });
}

void append_entries(Bytes& output, std::span<const ByteSpan> entries) {
  const size_t prefix_size = get_common_prefix_size(entries);
  append_stream(output, entries.empty() ? ByteSpan() : entries[0].first(prefix_size));
  std::vector<uint32_t> suffix_sizes;
  suffix_sizes.reserve(entries.size());
  for (const ByteSpan entry : entries) suffix_sizes.push_back(entry.size() - prefix_size);
  append_integers(output, suffix_sizes);

  Bytes stream;
  if (!has_transposed_suffixes(suffix_sizes)) {
    for (const ByteSpan entry : entries) append_bytes(stream, entry.subspan(prefix_size));
    append_stream(output, stream);
    return;
  }
  for (size_t offset = prefix_size; offset < entries[0].size(); ++offset) {
    stream.clear();
    for (const ByteSpan entry : entries) stream.push_back(entry[offset]);
    append_stream(output, stream);
  }
}

Status read_transposed_suffixes(ByteReader& reader, size_t prefix_size, size_t count,
                                const ScratchArray<uint8_t>& entry_bytes) {
  const size_t entry_size = entry_bytes.size() / count;
  for (size_t offset = prefix_size; offset < entry_size; ++offset) {
    const ScratchArray<uint8_t> plane = FIDELIS_TRY(read_exact_stream(reader, count));
    const uint8_t* source = plane.data();
    uint8_t* destination = entry_bytes.data() + offset;
    for (size_t index = 0; index < count; ++index) destination[index * entry_size] = source[index];
  }
  return {};
}

/// Reads entries 1 to `count` of `column`.
Status read_entries(ByteReader& reader, size_t count, const ScratchArray<uint8_t>& prefix,
                    size_t max_size_bytes, DictionaryColumn& column) {
  const auto suffix_sizes = FIDELIS_TRY(read_integers<uint32_t>(reader, count));
  const auto suffix_bytes = std::accumulate(suffix_sizes.begin(), suffix_sizes.end(), size_t{0});
  if (suffix_bytes + (count * prefix.size()) > max_size_bytes)
    return make_site_corruption_error("entry sizes");

  column.entry_offsets = ScratchArray<uint32_t>(count + 2);
  column.entry_bytes = ScratchArray<uint8_t>(suffix_bytes + (count * prefix.size()));
  const bool is_transposed = has_transposed_suffixes(suffix_sizes);
  const ScratchArray<uint8_t> suffixes = is_transposed
                                             ? ScratchArray<uint8_t>()
                                             : FIDELIS_TRY(read_exact_stream(reader, suffix_bytes));
  const ByteSpan prefix_bytes = prefix;
  const uint8_t* source = suffixes.data();
  uint8_t* const start = column.entry_bytes.data();
  uint8_t* destination = start;
  uint32_t* offset = std::fill_n(column.entry_offsets.data(), 2, 0);
  for (const uint32_t suffix_size : suffix_sizes) {
    destination = copy_padded(prefix_bytes.data(), prefix_bytes.size(), destination);
    if (!is_transposed)
      copy_padded(std::exchange(source, source + suffix_size), suffix_size, destination);
    destination += suffix_size;
    *offset++ = static_cast<uint32_t>(destination - start);
  }
  if (!is_transposed) return {};
  return read_transposed_suffixes(reader, prefix.size(), count, column.entry_bytes);
}

/// Skips `count` entries, and gives every value of `column` the valueless pair of `key_index`.
Status skip_entries(ByteReader& reader, size_t count, int32_t key_index, DictionaryColumn& column) {
  const auto suffix_sizes = FIDELIS_TRY(read_integers<uint32_t>(reader, count));
  const size_t stream_count = has_transposed_suffixes(suffix_sizes) ? suffix_sizes[0] : 1;
  for (size_t index = 0; index < stream_count; ++index) skip_stream(reader);
  const Bytes pair = make_valueless_pair(key_index);
  column.entry_bytes = ScratchArray<uint8_t>(pair.size());
  std::ranges::copy(pair, column.entry_bytes.begin());
  column.entry_offsets = ScratchArray<uint32_t>(3);
  *std::fill_n(column.entry_offsets.data(), 2, 0) = pair.size();
  std::ranges::fill(column.entry_indexes, 1);
  column.size_bytes = pair.size() * column.entry_indexes.size();
  return {};
}

/// Returns the number of zero codes.
Result<uint32_t> check_codes(std::span<const uint32_t> codes, uint32_t repeated_count) {
  const auto [max_code, zero_count] = codec::run_vectorized([=] {
    std::pair<uint32_t, uint32_t> result;
    for (const uint32_t code : codes) {
      result = {code > result.first ? code : result.first, result.second + (code == 0 ? 1 : 0)};
    }
    return result;
  });
  if (max_code > repeated_count) return make_site_corruption_error("dictionary code");
  return zero_count;
}

/// Replaces each zero code by the index of its entry, and returns the sum of the values' sizes.
size_t resolve_codes(const DictionaryColumn& column, uint32_t repeated_count) {
  const uint32_t* const offsets = column.entry_offsets.data();
  if (column.get_entry_count() == 2 && repeated_count == 1) {
    return size_t{offsets[2]} * column.entry_indexes.size();
  }
  size_t size_bytes = 0;
  uint32_t single_index = repeated_count + 1;
  for (uint32_t& code : column.entry_indexes) {
    // Arithmetic, because a branch would be mispredicted.
    const auto is_single = static_cast<uint32_t>(code == 0);
    const size_t index = code + (single_index & (0 - is_single));
    single_index += is_single;
    code = index;
    size_bytes += offsets[index + 1] - offsets[index];
  }
  return size_bytes;
}

struct DistinctValue {
  ByteSpan bytes;
  uint32_t occurrence_count = 0;
  /// Zero for a value that occurs once.
  uint32_t code = 0;
};

/// Gives the most frequent values the lowest codes, and returns the repeated values by code.
std::vector<ByteSpan> assign_codes(std::vector<DistinctValue>& distinct_values) {
  std::vector<DistinctValue*> repeated_values;
  for (DistinctValue& value : distinct_values) {
    if (value.occurrence_count > 1) repeated_values.push_back(&value);
  }
  std::ranges::sort(repeated_values, [](const DistinctValue* left, const DistinctValue* right) {
    return std::pair(right->occurrence_count, left) < std::pair(left->occurrence_count, right);
  });
  std::vector<ByteSpan> entries;
  for (DistinctValue* value : repeated_values) {
    entries.push_back(value->bytes);
    value->code = static_cast<uint32_t>(entries.size());
  }
  return entries;
}

}  // namespace

void DictionaryColumn::select_values(std::span<const uint32_t> indexes) {
  size_bytes = 0;
  for (size_t index = 0; index < indexes.size(); ++index)
    size_bytes += get_entry(entry_indexes[index] = entry_indexes[indexes[index]]).size();
  entry_indexes.truncate_elements(indexes.size());
}

void append_values(Bytes& output, std::span<const ByteSpan> values) {
  std::unordered_map<std::string_view, uint32_t> distinct_indexes(values.size());
  std::vector<DistinctValue> distinct_values;
  std::vector<uint32_t> codes;
  codes.reserve(values.size());
  for (const ByteSpan value : values) {
    const auto [found, is_new] =
        distinct_indexes.try_emplace(view_as_text(value), distinct_values.size());
    if (is_new) distinct_values.push_back({.bytes = value});
    ++distinct_values[found->second].occurrence_count;
    codes.push_back(found->second);
  }
  std::vector<ByteSpan> entries = assign_codes(distinct_values);
  append_varint(output, entries.size());
  for (uint32_t& code : codes) {
    const DistinctValue& value = distinct_values[code];
    code = value.code;
    if (code == 0) entries.push_back(value.bytes);
  }
  append_integers(output, codes);
  append_entries(output, entries);
}

Result<DictionaryColumn> read_values(ByteReader& reader, size_t count, size_t max_size_bytes,
                                     const InfoKeyFilter* filter) {
  const uint64_t repeated_count = reader.read_varint();
  if (repeated_count > count) return make_site_corruption_error("dictionary size");
  DictionaryColumn column;
  column.entry_indexes = FIDELIS_TRY(read_integers<uint32_t>(reader, count));
  const uint32_t single_count = FIDELIS_TRY(check_codes(column.entry_indexes, repeated_count));
  const size_t entry_count = repeated_count + single_count;
  const ScratchArray<uint8_t> prefix = FIDELIS_TRY(read_stream(reader, max_size_bytes));
  ByteReader key_reader(prefix);
  const std::optional<int32_t> key_index = read_typed_integer(key_reader);
  if (filter != nullptr && key_index && !filter->reads_values(*key_index)) {
    FIDELIS_TRY(skip_entries(reader, entry_count, *key_index, column));
  } else {
    FIDELIS_TRY(read_entries(reader, entry_count, prefix, max_size_bytes, column));
    column.size_bytes = resolve_codes(column, repeated_count);
  }
  if (column.size_bytes > max_size_bytes) return make_site_corruption_error("column size");
  return column;
}

void append_byte_column(Bytes& output, const ByteColumn& column) {
  std::vector<ByteSpan> values(column.offsets.size() - 1);
  for (size_t site = 0; site < values.size(); ++site) values[site] = column.get_value(site);
  append_values(output, values);
}

Result<ByteColumn> read_byte_column(ByteReader& reader, size_t site_count, PageRows rows) {
  DictionaryColumn values = FIDELIS_TRY(read_values(reader, site_count, kMaxPageColumnSizeBytes));
  if (!rows.empty()) {
    values.select_values(rows);
    site_count = rows.size();
  }
  if (values.size_bytes == 0) return ByteColumn{std::vector<uint32_t>(site_count + 1)};
  return build_byte_column(site_count, values.size_bytes,
                           [cursor = ValueCursor(values)](size_t, uint8_t* output) mutable {
                             return cursor.copy_value(output);
                           });
}

}  // namespace fidelis
