#include "codec/packed_sites/packed_values.h"

#include <algorithm>

#include "codec/packed_sites/bit_packing.h"
#include "codec/packed_sites/distinct_values.h"
#include "codec/site_page.h"

namespace fidelis::packed_sites {
namespace {

/// Up to this bound of its size, a column is written without being measured first. A larger
/// array would make the thread release its scratch memory after the page.
constexpr size_t kMaxUnmeasuredBytes = 128 << 10;

static_assert(kCopySizeBytes <= TemplatedValues::kSlackBytes);

std::vector<ByteSpan> list_values(const ByteColumn& column) {
  std::vector<ByteSpan> values(column.offsets.size() - 1);
  for (size_t index = 0; index < values.size(); ++index) values[index] = column.get_value(index);
  return values;
}

/// With `kIsShort`, no entry has more than kCopySizeBytes.
template <bool kIsShort>
void copy_entries(IndexSpan entry_indexes, const uint32_t* entry_offsets,
                  const uint8_t* entry_bytes, uint32_t* offsets, uint8_t* bytes) {
  uint32_t offset = 0;
#pragma clang loop vectorize(disable) unroll_count(4)
  for (const size_t entry : entry_indexes) {
    const uint32_t start = entry_offsets[entry];
    const uint32_t size_bytes = entry_offsets[entry + 1] - start;
    copy_padded(entry_bytes + start, kIsShort ? 0 : size_bytes, bytes + offset);
    *++offsets = offset += size_bytes;
  }
}

size_t measure_encoding(const PackedValues& values) {
  Bytes bytes;
  values.append_values(bytes);
  return bytes.size();
}

}  // namespace

PackedValues::PackedValues(const ByteColumn& column, ValueSyntax syntax)
    : PackedValues(list_values(column), syntax) {}

PackedValues::PackedValues(std::span<const ByteSpan> values, ValueSyntax syntax)
    : entries_(values, syntax) {
  DistinctValues distinct_values(values.size());
  std::vector<uint32_t> first_indexes;
  Integers entry_indexes(values.size());
  for (uint32_t index = 0; index < values.size(); ++index) {
    const uint32_t number = distinct_values.add_value(values[index]);
    if (number == first_indexes.size()) first_indexes.push_back(index);
    entry_indexes[index] = first_indexes[number];
  }
  const bool is_uniform = entries_.get_template_count() == 1 && !entries_.has_text();
  // The numbers of one template unpack faster than a dictionary, and are rarely larger.
  if (distinct_values.get_count() > values.size() * (is_uniform ? 1 : 7) / 8) return;
  std::vector<uint32_t> repeated_entries = distinct_values.rank_values(2);
  for (uint32_t& entry : repeated_entries) entry = first_indexes[entry];
  PackedValues dictionary = build_dictionary(entries_, std::move(entry_indexes), repeated_entries);
  const double max_size_ratio = is_uniform ? 0.7 : 1.15;
  if (entries_.has_text() || static_cast<double>(measure_encoding(dictionary)) <
                                 max_size_ratio * static_cast<double>(measure_encoding(*this))) {
    *this = std::move(dictionary);
  }
}

PackedValues PackedValues::build_dictionary(const TemplatedValues& source, Integers entry_indexes,
                                            IndexSpan repeated_entries) {
  const Integers codes(source.get_count());
  std::ranges::fill(codes, 0);
  const Integers kept_entries(entry_indexes.size());
  uint32_t* next_entry = kept_entries.data();
  for (const uint32_t entry : repeated_entries) {
    *next_entry++ = entry;
    codes[entry] = next_entry - kept_entries.data();
  }
  for (const uint32_t* const entry_codes = codes.data(); uint32_t& value : entry_indexes) {
    const uint32_t code = entry_codes[*next_entry = value];
    next_entry += code == 0 ? 1 : 0;
    value = code;
  }
  resolve_codes(entry_indexes.get_span(), repeated_entries.size());
  PackedValues dictionary;
  dictionary.repeated_count_ = repeated_entries.size();
  if (!repeated_entries.empty()) dictionary.entry_indexes_ = std::move(entry_indexes);
  dictionary.entries_ = source.select_values({kept_entries.data(), next_entry});
  return dictionary;
}

void PackedValues::append_values(Bytes& output) const {
  append_varint(output, repeated_count_);
  const Integers codes(entry_indexes_.size());
  codec::run_vectorized(
      [limit = repeated_count_, indexes = entry_indexes_.get_span(), codes = codes.data()] {
        for (size_t index = 0; index < indexes.size(); ++index)
          codes[index] = indexes[index] < limit ? indexes[index] + 1 : 0;
      });
  append_packed_integers(output, codes);
  entries_.append_values(output);
}

Result<PackedValues> PackedValues::read_values(ByteReader& reader, size_t count,
                                               IndexSpan indexes) {
  PackedValues values;
  const uint64_t repeated_count = reader.read_varint();
  if (repeated_count > count) return make_site_corruption_error("dictionary size");
  values.repeated_count_ = repeated_count;
  if (repeated_count == 0) {
    values.entries_ =
        FIDELIS_TRY(TemplatedValues::read_values(reader, count, kMaxPageColumnSizeBytes, indexes));
    return values;
  }
  // All codes, because the entry of a zero code depends on those before it.
  const Integers& codes = values.entry_indexes_ = FIDELIS_TRY(read_packed_integers(reader, count));
  if (find_maximum(codes) > repeated_count) return make_site_corruption_error("dictionary code");
  const size_t entry_count = repeated_count + resolve_codes(codes.get_span(), repeated_count);
  values.entries_ =
      FIDELIS_TRY(TemplatedValues::read_values(reader, entry_count, kMaxPageColumnSizeBytes));
  if (!indexes.empty()) return values.select_values(indexes);
  return values;
}

Result<uint64_t> PackedValues::measure_values(ByteReader reader, size_t count) {
  constexpr size_t kMaxShortValueBytes = 32;
  const uint64_t repeated_count = reader.read_varint();
  if (repeated_count > count) return make_site_corruption_error("dictionary size");
  ByteReader template_reader = reader;
  const uint32_t first_index = 0;
  if (repeated_count > 0)
    FIDELIS_TRY(read_packed_integers(template_reader, count, {&first_index, 1}));
  const size_t max_value_size = FIDELIS_TRY(
      TemplatedValues::read_max_value_size(template_reader, count, kMaxPageColumnSizeBytes));
  if (max_value_size <= kMaxShortValueBytes) return max_value_size * count;

  Integers codes(count);
  std::ranges::fill(codes, 0);
  if (repeated_count > 0) codes = FIDELIS_TRY(read_packed_integers(reader, count));
  if (find_maximum(codes) > repeated_count) return make_site_corruption_error("dictionary code");
  const size_t entry_count = repeated_count + resolve_codes(codes.get_span(), repeated_count);
  const Integers sizes =
      FIDELIS_TRY(TemplatedValues::read_value_sizes(reader, entry_count, kMaxPageColumnSizeBytes));
  uint64_t size_bytes = 0;
  for (const uint32_t entry : codes) size_bytes += sizes[entry];
  return size_bytes;
}

PackedValues PackedValues::select_values(IndexSpan indexes) const {
  Integers entry_indexes = gather_elements(entry_indexes_, indexes);
  const Integers use_counts(entries_.get_count());
  std::ranges::fill(use_counts, 0);
  for (const uint32_t entry : entry_indexes) ++use_counts[entry];
  Integers repeated_entries(repeated_count_);
  size_t repeated_count = 0;
  for (uint32_t entry = 0; entry < repeated_count_; ++entry) {
    repeated_entries[repeated_count] = entry;
    repeated_count += use_counts[entry] > 1 ? 1 : 0;
  }
  repeated_entries.truncate_elements(repeated_count);
  return build_dictionary(entries_, std::move(entry_indexes), repeated_entries);
}

Result<ByteColumn> PackedValues::unpack_column(size_t max_size_bytes) && {
  ByteColumn column;
  const size_t entry_size_bytes = entries_.get_size_bytes();
  if (repeated_count_ == 0) {
    if (entry_size_bytes > max_size_bytes) return make_site_corruption_error("column size");
    column.offsets.resize(entries_.get_count() + 1);
    column.bytes.resize(entry_size_bytes + TemplatedValues::kSlackBytes);
    std::move(entries_).unpack_values(column.bytes.data(), column.offsets.data());
    column.bytes.resize(entry_size_bytes);
    return column;
  }
  const size_t max_value_size = entries_.get_max_value_size();
  const size_t count = entry_indexes_.size();
  const ScratchArray<uint8_t> entry_bytes(entry_size_bytes);
  const Integers entry_offsets(entries_.get_count() + 1);
  std::move(entries_).unpack_values(entry_bytes.data(), entry_offsets.data());
  size_t capacity_bytes = max_value_size * count;
  if (capacity_bytes > std::min(kMaxUnmeasuredBytes, max_size_bytes)) {
    capacity_bytes = 0;
    for (const size_t entry : entry_indexes_)
      capacity_bytes += entry_offsets[entry + 1] - entry_offsets[entry];
    if (capacity_bytes > max_size_bytes) return make_site_corruption_error("column size");
  }
  column.offsets.resize(count + 1);
  if (capacity_bytes == 0) return column;
  const ScratchArray<uint8_t> bytes(capacity_bytes);
  (max_value_size <= kCopySizeBytes ? copy_entries<true>
                                    : copy_entries<false>)(entry_indexes_, entry_offsets.data(),
                                                           entry_bytes.data(),
                                                           column.offsets.data(), bytes.data());
  column.bytes.reserve(column.offsets.back() + TemplatedValues::kSlackBytes);
  column.bytes.assign(bytes.data(), bytes.data() + column.offsets.back());
  return column;
}

}  // namespace fidelis::packed_sites
