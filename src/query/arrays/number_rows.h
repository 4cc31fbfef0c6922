#pragma once

#include <algorithm>

#include "codec/byte_column.h"
#include "formats/vcf/output_record.h"
#include "formats/vcf/typed_output.h"
#include "matrix/field_cells.h"

/// Rows of a few numbers each: an INFO key, or a FORMAT key of a few samples. Their shapes change
/// too often for loops over runs, so these read any integer type without a branch.
namespace fidelis {

/// With more samples, a vector loop per run of rows is faster.
inline constexpr size_t kMaxShortRowCellCount = 4;

/// Returns the FieldCells of a row of one FORMAT key.
class FieldRows {
 public:
  explicit FieldRows(const FieldColumn& column)
      : shapes_(column.shapes.data()), rows_(column.rows.data()) {}

  FieldCells operator()(size_t row_index) const { return {shapes_[row_index], rows_[row_index]}; }

 private:
  const FieldShape* shapes_;
  const uint8_t* const* rows_;
};

/// Returns the FieldCells of a row of one INFO key.
class PairRows {
 public:
  explicit PairRows(const PaddedColumn& pairs) : offsets_(pairs.offsets), bytes_(pairs.bytes) {}

  [[gnu::always_inline]] FieldCells operator()(size_t row_index) const {
    const ByteSpan pair(bytes_ + offsets_[row_index], bytes_ + offsets_[row_index + 1]);
    if (pair.empty()) return {};
    const size_t key_size =
        pair[0] == 0x11 ? 2 : 1 + get_value_size(static_cast<ValueType>(pair[0] & 7));
    const TypedValue value = parse_typed_value(pair.subspan(std::min(key_size, pair.size())));
    return {value.shape, value.data.data()};
  }

 private:
  const uint32_t* offsets_;
  const uint8_t* bytes_;
};

/// Reads the integers of one type. Three bytes after each must be readable.
class IntegerReader {
 public:
  explicit IntegerReader(ValueType type)
      : size_bytes_(size_t{1} << (static_cast<uint8_t>(type) - 1)),
        shift_(32 - (8 * size_bytes_)) {}

  /// The sentinels keep the values that they have in the stored type.
  int32_t read_value(const uint8_t* values, size_t index) const {
    return static_cast<int32_t>(load_unaligned<uint32_t>(values + (index * size_bytes_))
                                << shift_) >>
           shift_;
  }
  int32_t get_missing_value() const { return kMissingInt32 >> shift_; }

 private:
  size_t size_bytes_;
  size_t shift_;
};

/// Writes `row_count` rows of `cell_count` cells of `width` elements, with the conventions of
/// Array. `get_row` returns the FieldCells of a row. Returns the first row whose type does not fit,
/// or `row_count`.
template <bool kIsFloat, typename GetRow>
size_t write_number_rows(size_t row_count, size_t cell_count, size_t width, GetRow get_row,
                         uint32_t* __restrict output) {
  constexpr uint32_t kMissing = kIsFloat ? kMissingFloatBits : -1;
  constexpr uint32_t kEnd = kIsFloat ? kMissingFloatBits + 1 : -2;
  std::fill_n(output, row_count * cell_count * width, kEnd);
  for (size_t row = 0; row < row_count; ++row) {
    const auto [shape, values] = get_row(row);
    if (shape.type == ValueType::kAbsent || shape.value_count == 0) {
      output = std::fill_n(output, cell_count * width, kMissing);
      continue;
    }
    if (kIsFloat && shape.type != ValueType::kFloat) return row;
    const IntegerReader reader(kIsFloat ? ValueType::kInt32 : shape.type);
    const uint32_t missing = kIsFloat ? kMissingFloatBits : reader.get_missing_value();
    for (size_t cell = 0; cell < cell_count; ++cell, output += width) {
#pragma clang loop vectorize(disable) unroll(disable)
      for (size_t index = 0; index < shape.value_count; ++index) {
        const uint32_t value = reader.read_value(values, (cell * shape.value_count) + index);
        // `bcftools view --trim-alt-alleles` leaves stale values after the end of a vector.
        if (value == missing + 1) break;
        output[index] = value == missing ? kMissing : value;
      }
    }
  }
  return row_count;
}

}  // namespace fidelis
