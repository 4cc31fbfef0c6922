#include "codec/column_joiner.h"

#include <algorithm>

#include "codec/simd/plane.h"

namespace fidelis {
namespace {

/// More columns in one loop would not keep their addresses in registers.
constexpr size_t kMaxWordColumnCount = 4;

struct WordColumn {
  const uint8_t* values;
  size_t size_bytes;
};

template <size_t kColumnCount>
void copy_words(std::array<WordColumn, kMaxWordColumnCount> columns,
                std::span<const uint32_t> cursors, uint8_t* output) {
#pragma clang loop vectorize(disable) unroll_count(2)
  for (const uint32_t cursor : cursors) {
    uint8_t* target = output + cursor;
#pragma unroll
    for (size_t index = 0; index < kColumnCount; ++index) {
      std::memcpy(target, columns[index].values, sizeof(uint64_t));
      columns[index].values += columns[index].size_bytes;
      target += columns[index].size_bytes;
    }
  }
}

/// `get_offsets(row)` returns the address of the start and the end of a value. With a `kCopyBytes`
/// of 0, values may have any size.
template <size_t kCopyBytes>
[[gnu::always_inline]] inline void copy_values(const uint8_t* bytes, auto get_offsets,
                                               std::span<const uint32_t> cursors, uint8_t* output) {
#pragma clang loop vectorize(disable) unroll_count(4)
  for (size_t row = 0; row < cursors.size(); ++row) {
    const uint32_t* const offsets = get_offsets(row);
    if constexpr (kCopyBytes == 0) {
      copy_padded(bytes + offsets[0], offsets[1] - offsets[0], output + cursors[row]);
    } else {
      __builtin_memcpy_inline(output + cursors[row], bytes + offsets[0], kCopyBytes);
    }
  }
}

}  // namespace

void ColumnJoiner::add_column(const ByteColumn& column, std::span<const uint32_t> entry_indexes) {
  if (column.bytes.empty()) return;
  Source& source =
      sources_.emplace_back(Source{PaddedColumn(column), column.bytes.size(), entry_indexes});
  if (entry_indexes.empty()) {
    size_bytes_ += column.bytes.size();
    return;
  }
  // Any row may have the last entry, so its copy needs the padding of a Buffer.
  source.column.copy = Buffer::copy_from(column.bytes);
  source.column.bytes = source.column.copy.data();
  source.column_size_bytes += kMinGapBytes;
  std::vector<uint32_t> entry_sizes(column.get_value_count());
  for (size_t index = 0; index < entry_sizes.size(); ++index)
    entry_sizes[index] = column.get_value(index).size();
  source.size_sums.resize(entry_indexes.size() + 1);
  size_t sum = 0;
  uint32_t* next_sum = source.size_sums.data();
#pragma clang loop unroll_count(4)
  for (const uint32_t* const sizes = entry_sizes.data(); const uint32_t index : entry_indexes)
    *++next_sum = sum += sizes[index];
  size_bytes_ += sum;
}

size_t ColumnJoiner::measure_row(size_t row_index) const {
  size_t size_bytes = 0;
  for (const Source& source : sources_)
    size_bytes += source.get_size_sums()[row_index + 1] - source.get_size_sums()[row_index];
  return size_bytes;
}

void ColumnJoiner::measure_tile(size_t first_row, std::span<const uint32_t> gap_sums) {
  std::ranges::copy(gap_sums, starts_.begin());
  codec::run_vectorized([first_row, row_count = gap_sums.size(), sources = std::span(sources_),
                         starts = starts_.data()] {
    for (Source& source : sources) {
      const uint32_t* const sums = source.get_size_sums() + first_row;
      const uint32_t first_sum = sums[0];
      uint32_t min_size = UINT32_MAX;
      uint32_t max_size = 0;
      codec::visit_lanes<codec::kIntegerLoop>(row_count, [&](size_t row) {
        const uint32_t size = sums[row + 1] - sums[row];
        min_size = size < min_size ? size : min_size;
        max_size = size > max_size ? size : max_size;
        starts[row] += sums[row] - first_sum;
      });
      source.min_size_bytes = min_size;
      source.max_size_bytes = max_size;
    }
  });
}

void ColumnJoiner::scatter_words(std::span<const Source> sources, size_t first_row,
                                 size_t row_count, uint8_t* output) {
  static constexpr std::array kCopyFunctions = {copy_words<1>, copy_words<2>, copy_words<3>,
                                                copy_words<kMaxWordColumnCount>};
  std::array<WordColumn, kMaxWordColumnCount> columns{};
  uint32_t size_bytes = 0;
  for (size_t index = 0; index < sources.size(); ++index) {
    const Source& source = sources[index];
    columns[index] = {source.column.bytes + source.column.offsets[first_row],
                      source.max_size_bytes};
    size_bytes += source.max_size_bytes;
  }
  if (size_bytes == 0) return;
  kCopyFunctions[sources.size() - 1](columns, {ends_.data(), row_count}, output);
  codec::run_vectorized([size_bytes, &ends = ends_] {
    for (uint32_t& end : ends) end += size_bytes;
  });
}

void ColumnJoiner::scatter_values(const Source& source, size_t first_row, size_t row_count,
                                  uint8_t* output) {
  const bool has_entries = !source.entry_indexes.empty();
  const bool can_read_gap_size =
      has_entries || source.column.offsets[first_row + row_count] + kMinGapBytes <=
                         source.column_size_bytes + kCopySizeBytes;
  codec::run_vectorized([&, row_count, output, ends = ends_.data()] {
    const auto copy_rows = [&](auto get_offsets) __attribute__((always_inline)) {
      const uint8_t* const bytes = source.column.bytes;
      if (source.max_size_bytes <= kCopySizeBytes) {
        copy_values<kCopySizeBytes>(bytes, get_offsets, {ends, row_count}, output);
      } else if (source.max_size_bytes <= kMinGapBytes && can_read_gap_size) {
        copy_values<kMinGapBytes>(bytes, get_offsets, {ends, row_count}, output);
      } else {
        copy_values<0>(bytes, get_offsets, {ends, row_count}, output);
      }
    };
    if (has_entries) {
      copy_rows([offsets = source.column.offsets, indexes = &source.entry_indexes[first_row]](
                    size_t row) { return offsets + indexes[row]; });
    } else {
      copy_rows(
          [offsets = source.column.offsets + first_row](size_t row) { return offsets + row; });
    }
    codec::visit_lanes<codec::kIntegerLoop>(
        row_count, [ends, sums = source.get_size_sums() + first_row](size_t row) {
          ends[row] += sums[row + 1] - sums[row];
        });
  });
}

JoinedRows ColumnJoiner::write_tile(size_t first_row, std::span<const uint32_t> gap_sums,
                                    uint8_t* output) {
  FIDELIS_CHECK(size_bytes_ + gap_sums.back() <= UINT32_MAX);
  measure_tile(first_row, gap_sums);
  ends_ = starts_;
  for (std::span<const Source> sources = sources_; !sources.empty();) {
    const auto candidates = sources.first(std::min(sources.size(), kMaxWordColumnCount));
    const size_t count =
        std::ranges::find_if_not(candidates, &Source::has_word_values) - candidates.begin();
    count > 0 ? scatter_words(sources.first(count), first_row, gap_sums.size(), output)
              : scatter_values(sources[0], first_row, gap_sums.size(), output);
    sources = sources.subspan(std::max<size_t>(count, 1));
  }
  return {output, starts_.data(), ends_.data()};
}

JoinedRows ColumnJoiner::join_tile(size_t first_row, size_t row_count) {
  static constexpr auto kGapSums = [] {
    std::array<uint32_t, kTileRowCount> sums{};
    for (uint32_t row = 0; row < sums.size(); ++row) sums[row] = row * kMinGapBytes;
    return sums;
  }();
  size_t size_bytes = row_count * kMinGapBytes;
  for (const Source& source : sources_)
    size_bytes += source.get_size_sums()[first_row + row_count] - source.get_size_sums()[first_row];
  if (tile_.size() < size_bytes) tile_ = Buffer::allocate(size_bytes + (size_bytes / 4));
  return write_tile(first_row, std::span(kGapSums).first(row_count), tile_.data());
}

ByteColumn ColumnJoiner::join_rows(size_t row_count) {
  JoinedRows tile{};
  return build_byte_column(row_count, size_bytes_, [&](size_t row, uint8_t* output) {
    if (row % kTileRowCount == 0) tile = join_tile(row, std::min(kTileRowCount, row_count - row));
    const ByteSpan value = tile.get_row(row % kTileRowCount);
    return copy_padded(value.data(), value.size(), output);
  });
}

}  // namespace fidelis
