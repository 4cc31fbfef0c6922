#include "query/output/arrays/number_rows.h"

#include <hwy/highway.h>

#include <array>

#include "formats/vcf/output_record.h"
#include "formats/vcf/typed_output.h"

namespace fidelis {
namespace {

namespace hn = hwy::HWY_NAMESPACE;

constexpr size_t kLaneCount = 4;
constexpr size_t kVectorBytes = kLaneCount * sizeof(uint32_t);
constexpr hn::FixedTag<uint8_t, kVectorBytes> kByteTag;
/// The least last byte of a negative integer, and of -1 and -2.
constexpr uint8_t kNegativeByte = 0x80;
constexpr uint8_t kArraySentinelByte = 0xfe;
/// Stands for any shape without a one-byte descriptor.
constexpr uint8_t kLongDescriptor = 0xf0;

struct ShortRow {
  uint8_t descriptor;
  const uint8_t* values;
};

/// Returns a bit for each of 16 bytes that is at least `minimum`.
uint32_t find_large_bytes(const uint8_t* bytes, uint8_t minimum) {
  uint8_t bits[8] = {};
  const auto values = hn::LoadU(kByteTag, bytes);
  hn::StoreMaskBits(kByteTag, hn::Eq(hn::Max(values, hn::Set(kByteTag, minimum)), values), bits);
  return load_unaligned<uint16_t>(bits);
}

/// How to convert the cells that have one type descriptor, into up to two vectors.
struct alignas(16) Conversion {
  /// For each output byte, its input byte, or 0x80 for a zero.
  std::array<uint8_t, 2 * kVectorBytes> byte_indexes{};
  /// For the lanes without a value.
  std::array<uint32_t, 2 * kLaneCount> fill_values{};
  /// A bit for the last byte of each integer.
  uint32_t sign_bits = 0;
  /// Set unless the row can be plain.
  uint32_t irregular_bit = 0;
  uint32_t size_bytes = 0;

  /// Whether the cell can be plain, and the last byte of each integer is below `limit`.
  bool is_plain(const uint8_t* values, uint8_t limit) const {
    return ((find_large_bytes(values, limit) & sign_bits) | irregular_bit) == 0;
  }
  void convert_lanes(const uint8_t* values, size_t first_lane, uint32_t* output) const {
    const auto indexes = hn::Load(kByteTag, &byte_indexes[first_lane * sizeof(uint32_t)]);
    const auto fill =
        hn::Load(kByteTag, reinterpret_cast<const uint8_t*>(&fill_values[first_lane]));
    hn::StoreU(hn::Or(hn::TableLookupBytesOr0(hn::LoadU(kByteTag, values), indexes), fill),
               kByteTag, reinterpret_cast<uint8_t*>(output + first_lane));
  }
};
using ConversionTable = std::array<Conversion, 256>;

constexpr FieldShape get_shape(size_t descriptor) {
  return {static_cast<ValueType>(descriptor & 7), static_cast<uint32_t>(descriptor >> 4)};
}

/// The elements that stand for a missing value and for the end of a vector.
constexpr std::pair<uint32_t, uint32_t> get_sentinels(bool is_float) {
  return is_float ? std::pair(kMissingFloatBits, kMissingFloatBits + 1) : std::pair(~0U, ~1U);
}

/// For an output of floats, of integers, or with nothing for either.
constexpr ConversionTable make_conversions(std::optional<bool> is_float) {
  ConversionTable table;
  const auto [missing, end] = get_sentinels(is_float.value_or(false));
  for (size_t descriptor = 0; descriptor < table.size(); ++descriptor) {
    const auto [type, count] = get_shape(descriptor);
    Conversion& entry = table[descriptor];
    const bool has_integers = type >= ValueType::kInt8 && type <= ValueType::kInt32;
    const size_t value_size = get_value_size(type);
    const bool fits = count <= 2 * kLaneCount && count * value_size <= kVectorBytes;
    // A vector of floats may have stale values after its end, which only measuring ignores.
    const bool has_floats =
        type == ValueType::kFloat && is_float != false && (count == 1 || !is_float.has_value());
    const bool is_plain =
        count == 0 || (fits && ((has_integers && is_float != true) || has_floats));
    entry.irregular_bit = is_plain ? 0 : 1;
    if (!is_plain) continue;
    entry.size_bytes = value_size * count;
    entry.byte_indexes.fill(0x80);
    entry.fill_values.fill(count == 0 ? missing : end);
    for (size_t lane = 0; lane < count; ++lane) {
      entry.fill_values[lane] = 0;
      for (size_t byte = 0; byte < value_size; ++byte)
        entry.byte_indexes[(lane * sizeof(uint32_t)) + byte] = (lane * value_size) + byte;
      if (has_integers) entry.sign_bits |= 1U << (((lane + 1) * value_size) - 1);
    }
  }
  return table;
}

constexpr ConversionTable kAnyConversions = make_conversions(std::nullopt);
constexpr ConversionTable kIntegerConversions = make_conversions(false);
constexpr ConversionTable kFloatConversions = make_conversions(true);

/// Writes any row. Returns false when its type does not fit.
[[gnu::noinline]] bool write_row(const FieldCells& cells, size_t cell_count, FieldShape shape,
                                 uint32_t* output) {
  const bool is_float = shape.type == ValueType::kFloat;
  const auto [missing, end] = get_sentinels(is_float);
  const bool is_absent = cells.shape.get_cell_size() == 0;
  if (!is_absent && (is_float ? cells.shape.type != ValueType::kFloat : !cells.has_integers()))
    return false;
  for (size_t index = 0; index < cell_count; ++index, output += shape.value_count) {
    const TypedValue cell = cells.get_cell(index);
    // `bcftools view --trim-alt-alleles` leaves stale values after the end of a vector.
    uint32_t value = missing;
#pragma clang loop vectorize(disable) unroll(disable)
    for (size_t lane = 0; lane < shape.value_count; ++lane) {
      if (is_absent || (lane > 0 && value == end)) {
        // The previous value repeats.
      } else if (lane >= cell.shape.value_count) {
        value = end;
      } else if (is_float) {
        value = load_unaligned<uint32_t>(&cell.data[lane * sizeof(float)]);
      } else {
        const int32_t integer = cell.get_integer(lane);
        value = integer <= kEndOfVectorInt32 ? integer ^ INT32_MAX : integer;
      }
      output[lane] = value;
    }
  }
  return true;
}

}  // namespace

NumberRows::NumberRows(const FormatColumn& field, size_t cell_count)
    : field_(&field), row_count_(field.format_indexes.size()), cell_count_(cell_count) {}

NumberRows::NumberRows(int32_t key_index, const ByteColumn& pairs,
                       std::span<const uint32_t> entry_indexes)
    : pairs_(pairs),
      entry_indexes_(entry_indexes),
      entry_count_(pairs.get_value_count()),
      key_size_bytes_(get_typed_index_size(key_index)),
      row_count_(entry_indexes.empty() ? entry_count_ : entry_indexes.size()) {}

FieldCells NumberRows::get_row(size_t row_index) const {
  if (field_ != nullptr) return field_->get_cells(row_index);
  return get_entry(entry_indexes_.empty() ? row_index : entry_indexes_[row_index]);
}

FieldCells NumberRows::get_entry(size_t entry_index) const {
  const uint32_t* const offsets = pairs_->offsets + entry_index;
  FieldCells cells;
  visit_info_pairs(
      {pairs_->bytes + offsets[0], pairs_->bytes + offsets[1]},
      [&](const InfoPair& pair) { cells = {pair.value.shape, pair.value.data.data()}; });
  return cells;
}

std::vector<uint32_t> NumberRows::list_distinct_rows() const {
  std::vector<uint32_t> rows(entry_count_, UINT32_MAX);
  uint32_t* const entry_rows = rows.data();
#pragma clang loop unroll_count(8)
  for (uint32_t row = 0; const uint32_t entry_index : entry_indexes_)
    entry_rows[entry_index] = row++;
  std::erase(rows, UINT32_MAX);
  return rows;
}

size_t NumberRows::write_entries(FieldShape shape, uint32_t* output) const {
  const size_t width = shape.value_count;
  std::vector<uint32_t> table((entry_count_ * width) + kLaneCount);
  for (size_t index = 0; index < entry_count_; ++index) {
    if (!write_row(get_entry(index), 1, shape, &table[index * width])) return 0;
  }
  // A vector reaches into the next rows, which after the last are another thread's.
  const size_t vector_row_count =
      width > kLaneCount ? 0 : row_count_ - std::min(row_count_, kLaneCount - 1);
  const uint32_t* const entries = table.data();
#pragma clang loop vectorize(disable) unroll_count(4)
  for (const uint32_t index : entry_indexes_.first(vector_row_count)) {
    std::memcpy(output, entries + (index * width), kLaneCount * sizeof(uint32_t));
    output += width;
  }
  for (const uint32_t index : entry_indexes_.subspan(vector_row_count))
    output = std::copy_n(entries + (index * width), width, output);
  return row_count_;
}

bool NumberRows::has_only_single_floats() const {
  constexpr uint8_t kDescriptor = 0x10 | static_cast<uint8_t>(ValueType::kFloat);
  const size_t stride = key_size_bytes_ + 1 + sizeof(float);
  if (!pairs_ || row_count_ == 0 || pairs_->offsets[row_count_] != row_count_ * stride)
    return false;
  uint8_t differences = 0;
#pragma clang loop vectorize(disable) unroll_count(8)
  for (size_t row = 0; row < row_count_; ++row)
    differences |= pairs_->bytes[(row * stride) + key_size_bytes_] ^ kDescriptor;
  return differences == 0;
}

template <typename Function>
auto NumberRows::call_with_reader(const Function& function) const {
  if (field_ != nullptr) {
    std::vector<std::pair<uint8_t, size_t>> descriptors_and_offsets;
    descriptors_and_offsets.reserve(field_->layouts.size());
    for (const auto& [shape, offset] : field_->layouts) {
      descriptors_and_offsets.emplace_back(
          (std::min(shape.value_count, 15U) << 4) | static_cast<uint8_t>(shape.type), offset);
    }
    const auto read_row = [formats = descriptors_and_offsets.data(), rows = field_->rows,
                           format_indexes = field_->format_indexes.data()](size_t row) {
      const auto [descriptor, offset] = formats[format_indexes[row]];
      return ShortRow{descriptor, rows[row] + offset};
    };
    return cell_count_ == 1 ? function(read_row, std::integral_constant<size_t, 1>())
                            : function(read_row, cell_count_);
  }
  return function(
      [offsets = pairs_->offsets, bytes = pairs_->bytes, key_size = key_size_bytes_](size_t row) {
        const uint8_t* const pair = bytes + offsets[row];
        const size_t size_bytes = offsets[row + 1] - offsets[row];
        const uint8_t descriptor = pair[key_size];
        if (descriptor < kLongDescriptor &&
            size_bytes == key_size + 1 + kShortValueSizes[descriptor]) [[likely]]
          return ShortRow{descriptor, pair + key_size + 1};
        return ShortRow{size_bytes == 0 ? uint8_t{0} : kLongDescriptor, pair};
      },
      std::integral_constant<size_t, 1>());
}

std::vector<uint32_t> NumberRows::measure_plain_rows(FieldShape& shape) const {
  if (!entry_indexes_.empty()) return list_distinct_rows();
  if (has_only_single_floats()) {
    shape = {std::max(shape.type, ValueType::kFloat), std::max(shape.value_count, 1U)};
    return {};
  }
  std::vector<uint32_t> other_rows;
  other_rows.reserve(row_count_ / 8);
  std::array<bool, 256> has_descriptor{};
  call_with_reader([&, row_count = row_count_](auto read_row, auto cell_count) {
    for (size_t row = 0; row < row_count; ++row) {
      const auto [descriptor, values] = read_row(row);
      const Conversion& conversion = kAnyConversions[descriptor];
      bool is_plain = cell_count <= kMaxShortRowCellCount;
      for (size_t cell = 0; cell < cell_count && is_plain; ++cell)
        is_plain = conversion.is_plain(values + (cell * conversion.size_bytes), kArraySentinelByte);
      if (is_plain) [[likely]] {
        has_descriptor[descriptor] = true;
      } else {
        other_rows.push_back(static_cast<uint32_t>(row));
      }
    }
  });
  for (size_t descriptor = 1 << 4; descriptor < has_descriptor.size(); ++descriptor) {
    if (!has_descriptor[descriptor]) continue;
    const auto [type, value_count] = get_shape(descriptor);
    shape = {std::max(shape.type, type), std::max(shape.value_count, value_count)};
  }
  return other_rows;
}

size_t NumberRows::write_rows(FieldShape shape, uint32_t* const output) const {
  if (!entry_indexes_.empty()) return write_entries(shape, output);
  const bool is_float = shape.type == ValueType::kFloat;
  const Conversion* const table = (is_float ? kFloatConversions : kIntegerConversions).data();
  const size_t width = shape.value_count;
  if (is_float && width == 1 && has_only_single_floats()) {
    const uint8_t* const values = pairs_->bytes + key_size_bytes_ + 1;
    const size_t stride = key_size_bytes_ + 1 + sizeof(float);
#pragma clang loop vectorize(disable) unroll_count(8)
    for (size_t row = 0; row < row_count_; ++row)
      output[row] = load_unaligned<uint32_t>(values + (row * stride));
    return row_count_;
  }
  if (width > 2 * kLaneCount)
    std::fill_n(output, row_count_ * cell_count_ * width, get_sentinels(is_float).second);
  // A vector reaches into the next cells, which after the last rows are another thread's.
  const size_t vector_row_count = row_count_ - std::min(row_count_, kLaneCount - 1);
  const uint8_t min_descriptor = width > 2 * kLaneCount ? 1 << 4 : 0;
  return call_with_reader([=, this, row_count = row_count_](auto read_row, auto cell_count) {
    uint32_t* row_output = output;
    for (size_t row = 0; row < row_count; ++row, row_output += cell_count * width) {
      const auto [descriptor, values] = read_row(row);
      const Conversion& conversion = table[descriptor];
      bool is_plain = row < vector_row_count && descriptor >= min_descriptor;
      for (size_t cell = 0; cell < cell_count && is_plain; ++cell) {
        const uint8_t* const cell_values = values + (cell * conversion.size_bytes);
        is_plain = conversion.is_plain(cell_values, kNegativeByte);
        conversion.convert_lanes(cell_values, 0, row_output + (cell * width));
        if (width > kLaneCount)
          conversion.convert_lanes(cell_values, kLaneCount, row_output + (cell * width));
      }
      if (!is_plain && !write_row(get_row(row), cell_count, shape, row_output)) [[unlikely]]
        return row;
    }
    return row_count;
  });
}

}  // namespace fidelis
