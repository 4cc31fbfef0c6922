#include "codec/site_streams.h"

#include <numeric>
#include <string_view>
#include <unordered_map>
#include <utility>

#include "base/compression.h"
#include "codec/site_chunk.h"

namespace fidelis {
namespace {

constexpr int kZstdLevel = 3;
/// A zstd frame's overhead leaves nothing to gain below this size.
constexpr size_t kMinCompressedStreamBytes = 24;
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

bool has_transposed_suffixes(const std::vector<uint32_t>& sizes) {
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

Status read_transposed_suffixes(ByteReader& reader, size_t prefix_size, ByteColumn& entries) {
  const size_t count = entries.offsets.size() - 1;
  const size_t entry_size = entries.offsets[1];
  for (size_t offset = prefix_size; offset < entry_size; ++offset) {
    const Buffer plane = FIDELIS_TRY(read_exact_stream(reader, count));
    const uint8_t* source = plane.data();
    uint8_t* destination = entries.bytes.data() + offset;
    for (size_t index = 0; index < count; ++index) destination[index * entry_size] = source[index];
  }
  return {};
}

Result<ByteColumn> read_entries(ByteReader& reader, size_t count, size_t max_size_bytes) {
  const Buffer prefix = FIDELIS_TRY(read_stream(reader, max_size_bytes));
  const auto suffix_sizes = FIDELIS_TRY(read_integers<uint32_t>(reader, count));
  const auto suffix_bytes = std::accumulate(suffix_sizes.begin(), suffix_sizes.end(), size_t{0});
  const size_t size_bytes = suffix_bytes + (count * prefix.size());
  if (size_bytes > max_size_bytes) return make_site_corruption_error("entry sizes");

  ByteColumn entries;
  entries.offsets.resize(count + 1);
  entries.bytes.resize(size_bytes + kCopySizeBytes);
  const bool is_transposed = has_transposed_suffixes(suffix_sizes);
  const Buffer suffixes =
      is_transposed ? Buffer() : FIDELIS_TRY(read_exact_stream(reader, suffix_bytes));
  const ByteSpan prefix_bytes = prefix;
  const uint8_t* source = suffixes.data();
  uint8_t* const start = entries.bytes.data();
  uint8_t* destination = start;
  uint32_t* offset = entries.offsets.data();
  for (const uint32_t suffix_size : suffix_sizes) {
    destination = copy_padded(prefix_bytes.data(), prefix_bytes.size(), destination);
    if (!is_transposed)
      copy_padded(std::exchange(source, source + suffix_size), suffix_size, destination);
    destination += suffix_size;
    *++offset = static_cast<uint32_t>(destination - start);
  }
  if (is_transposed) FIDELIS_TRY(read_transposed_suffixes(reader, prefix.size(), entries));
  return entries;
}

/// Replaces codes by entry indexes, and returns the number of entries.
Result<uint32_t> resolve_codes(std::vector<uint32_t>& codes, uint32_t repeated_count) {
  uint32_t max_index = 0;
  for (uint32_t& code : codes) max_index = std::max(max_index, --code);
  // The common case has no zero code, which has wrapped around, and needs no sequential pass.
  if (max_index < repeated_count) return repeated_count;
  uint32_t entry_count = repeated_count;
  bool is_valid = true;
  for (uint32_t& index : codes) {
    const bool is_single = index == UINT32_MAX;
    is_valid &= index + 1 <= repeated_count;
    index += (entry_count + 1) * static_cast<uint32_t>(is_single);
    entry_count += static_cast<uint32_t>(is_single);
  }
  if (!is_valid) return make_site_corruption_error("dictionary code");
  return entry_count;
}

size_t sum_value_sizes(const DictionaryColumn& column) {
  const std::vector<uint32_t>& offsets = column.entries.offsets;
  if (offsets.size() == 2) return offsets[1] * column.entry_indexes.size();
  size_t size_bytes = 0;
  for (const uint32_t index : column.entry_indexes)
    size_bytes += offsets[index + 1] - offsets[index];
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

Error make_site_corruption_error(std::string_view part) {
  return make_error(ErrorCode::kCorruption, "invalid {} in a site chunk", part);
}

void append_stream(Bytes& output, ByteSpan bytes) {
  const Bytes frame =
      bytes.size() < kMinCompressedStreamBytes ? Bytes() : compress_zstd(bytes, kZstdLevel);
  const bool is_compressed = !frame.empty() && frame.size() < bytes.size();
  const ByteSpan stored = is_compressed ? ByteSpan(frame) : bytes;
  append_varint(output, (stored.size() * 2) + (is_compressed ? 1 : 0));
  append_bytes(output, stored);
}

Result<Buffer> read_stream(ByteReader& reader, size_t max_size_bytes) {
  const uint64_t header = reader.read_varint();
  const ByteSpan stored = reader.read_bytes(header / 2);
  if (reader.has_failed() || stored.size() > max_size_bytes) {
    return make_site_corruption_error("stream size");
  }
  if (header % 2 == 1) return decompress_zstd(stored, max_size_bytes);
  return Buffer::copy_from(stored);
}

Result<Buffer> read_exact_stream(ByteReader& reader, size_t size_bytes) {
  Buffer stream = FIDELIS_TRY(read_stream(reader, size_bytes));
  if (stream.size() != size_bytes) return make_site_corruption_error("stream size");
  return stream;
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

Result<DictionaryColumn> read_values(ByteReader& reader, size_t count, size_t max_size_bytes) {
  const uint64_t repeated_count = reader.read_varint();
  if (repeated_count > count) return make_site_corruption_error("dictionary size");
  DictionaryColumn column;
  column.entry_indexes = FIDELIS_TRY(read_integers<uint32_t>(reader, count));
  const uint32_t entry_count = FIDELIS_TRY(resolve_codes(column.entry_indexes, repeated_count));
  column.entries = FIDELIS_TRY(read_entries(reader, entry_count, max_size_bytes));
  column.size_bytes = sum_value_sizes(column);
  if (column.size_bytes > max_size_bytes) return make_site_corruption_error("column size");
  return column;
}

void append_byte_column(Bytes& output, const ByteColumn& column) {
  std::vector<ByteSpan> values(column.offsets.size() - 1);
  for (size_t site = 0; site < values.size(); ++site) values[site] = column.get_value(site);
  append_values(output, values);
}

Result<ByteColumn> read_byte_column(ByteReader& reader, size_t site_count) {
  const DictionaryColumn values =
      FIDELIS_TRY(read_values(reader, site_count, kMaxPageColumnSizeBytes));
  ByteColumn column;
  column.offsets.resize(site_count + 1);
  if (values.size_bytes == 0) return column;
  column.bytes.resize(values.size_bytes + kCopySizeBytes);
  uint8_t* const start = column.bytes.data();
  uint32_t* const offsets = column.offsets.data();
  uint8_t* destination = start;
  ValueCursor cursor(values);
  for (size_t site = 0; site < site_count; ++site) {
    destination = cursor.copy_value(destination);
    offsets[site + 1] = static_cast<uint32_t>(destination - start);
  }
  column.bytes.resize(values.size_bytes);
  return column;
}

}  // namespace fidelis
