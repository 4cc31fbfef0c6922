#include "codec/column_joiner.h"

#include <algorithm>

#include "codec/simd/plane.h"

namespace fidelis {
namespace {

template <size_t kCopyBytes>
void scatter_equal_values(const uint8_t* values, size_t size_bytes,
                          std::span<const uint32_t> cursors, uint8_t* output) {
#pragma clang loop vectorize(disable) unroll_count(4)
  for (const uint32_t cursor : cursors) {
    std::memcpy(output + cursor, values, kCopyBytes);
    values += size_bytes;
  }
}

template <bool kAreShort>
void scatter_values(const uint8_t* bytes, const uint32_t* offsets, std::span<uint32_t> cursors,
                    uint8_t* output) {
  uint32_t offset = *offsets;
#pragma clang loop vectorize(disable) unroll_count(4)
  for (uint32_t& cursor : cursors) {
    const uint32_t end = *++offsets;
    uint8_t* const target = output + cursor;
    cursor += end - offset;
    copy_padded(bytes + offset, kAreShort ? 0 : end - offset, target);
    offset = end;
  }
}

}  // namespace

void ColumnJoiner::add_column(const ByteColumn& column) {
  if (column.bytes.empty()) return;
  sources_.push_back({PaddedColumn(column)});
  size_bytes_ += column.bytes.size();
}

size_t ColumnJoiner::measure_row(size_t row_index) const {
  size_t size_bytes = 0;
  for (const Source& source : sources_)
    size_bytes += source.column.offsets[row_index + 1] - source.column.offsets[row_index];
  return size_bytes;
}

uint32_t ColumnJoiner::measure_tile(size_t first_row, size_t row_count) {
  return codec::run_vectorized([=, sources = std::span(sources_), ends = &offsets_[1]] {
    for (uint32_t row = 0; row < row_count; ++row) ends[row] = (row + 1) * kCopySizeBytes;
    for (Source& source : sources) {
      const uint32_t* const offsets = source.column.offsets + first_row;
      const uint32_t first_offset = offsets[0];
      uint32_t min_size = UINT32_MAX;
      uint32_t max_size = 0;
      codec::visit_lanes<codec::kIntegerLoop>(row_count, [&](size_t row) {
        const uint32_t size = offsets[row + 1] - offsets[row];
        min_size = size < min_size ? size : min_size;
        max_size = size > max_size ? size : max_size;
        ends[row] += offsets[row + 1] - first_offset;
      });
      source.min_size_bytes = min_size;
      source.max_size_bytes = max_size;
    }
    uint32_t max_size = 0;
    for (size_t row = 0; row < row_count; ++row) {
      const uint32_t size = ends[row] - (ends - 1)[row];
      max_size = size > max_size ? size : max_size;
    }
    return static_cast<uint32_t>(max_size - kCopySizeBytes);
  });
}

JoinedRows ColumnJoiner::join_tile(size_t first_row, size_t row_count) {
  FIDELIS_CHECK(size_bytes_ + (kTileRowCount * kCopySizeBytes) <= UINT32_MAX);
  const size_t max_row_size = measure_tile(first_row, row_count);
  if (const size_t size_bytes = offsets_[row_count] + JoinedRows::kMaxOverwriteBytes;
      tile_.size() < size_bytes)
    tile_ = Buffer::allocate(size_bytes + (size_bytes / 4));
  std::array<uint32_t, kTileRowCount> cursor_storage;
  const std::span cursors = std::span(cursor_storage).first(row_count);
  std::copy_n(offsets_.begin(), row_count, cursors.begin());
  // Values of one size advance this address in place of every cursor.
  uint8_t* output = tile_.data();
  for (const auto& [column, min_size, max_size] : sources_) {
    const uint32_t* const offsets = column.offsets + first_row;
    if (max_size > kCopySizeBytes) {
      scatter_values<false>(column.bytes, offsets, cursors, output);
    } else if (min_size != max_size) {
      scatter_values<true>(column.bytes, offsets, cursors, output);
    } else if (max_size > 0) {
      const auto scatter =
          max_size <= 8 ? scatter_equal_values<8> : scatter_equal_values<kCopySizeBytes>;
      scatter(column.bytes + *offsets, max_size, cursors, output);
      output += max_size;
    }
  }
  return {tile_.data(), offsets_.data(),
          max_row_size <= JoinedRows::kMaxOverwriteBytes ? max_row_size : 0};
}

ByteColumn ColumnJoiner::join_rows(size_t row_count) {
  JoinedRows tile{};
  return build_byte_column(row_count, size_bytes_ + JoinedRows::kMaxOverwriteBytes,
                           [&](size_t row, uint8_t* output) {
                             if (row % kTileRowCount == 0)
                               tile = join_tile(row, std::min(kTileRowCount, row_count - row));
                             return tile.write_row(row % kTileRowCount, output);
                           });
}

}  // namespace fidelis
