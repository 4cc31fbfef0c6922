#pragma once

#include <bit>
#include <cstring>

#include "base/byte_io.h"
#include "codec/field/field_planes.h"

/// Each converter maps a BCF value to a plane value (`load`) and back (`store`).
namespace fidelis::codec {

struct Int8Converter {
  using Value = int8_t;
  static int16_t load_value(int8_t value) {
    return static_cast<int16_t>(value <= INT8_MIN + 1 ? value - INT8_MIN + INT16_MIN : value);
  }
  static int8_t store_value(int16_t value) {
    return static_cast<int8_t>(value | (value >> 8 & 0x80));
  }
};

struct Int16Converter {
  using Value = int16_t;
  static int16_t load_value(int16_t value) { return value; }
  static int16_t store_value(int16_t value) { return value; }
};

struct Int32Converter {
  using Value = int32_t;
  static int16_t load_value(int32_t value) {
    return static_cast<int16_t>(value <= INT32_MIN + 1 ? value | 0x8000 : value);
  }
  static int32_t store_value(int16_t value) {
    return value <= kEndOfVector ? INT32_MIN + (value & 1) : value;
  }
};

/// A negative number is one less than its scaled value, which leaves -1 for negative zero.
/// IEEE 754 defines multiplication, addition and division exactly, so every CPU agrees.
struct FloatConverter {
  using Value = uint32_t;
  static constexpr uint32_t kMissingBits = 0x7f800001;

  int16_t load_value(uint32_t bits) const {
    // Adding 1.5 * 2^23 rounds to an integer and leaves it in the low bits.
    const auto rounded = std::bit_cast<uint32_t>(std::bit_cast<float>(bits) * scale + 12582912.0F);
    return static_cast<int16_t>(bits - kMissingBits < 2 ? bits - kMissingBits + 0x8000
                                                        : rounded - (bits >> 31));
  }
  uint32_t store_value(int16_t value) const {
    const auto magnitude = static_cast<float>(value ^ value >> 15);
    const uint32_t bits = std::bit_cast<uint32_t>(magnitude / scale) | (value < 0 ? 1U << 31 : 0);
    return value <= kEndOfVector ? kMissingBits + (value & 1) : bits;
  }

  float scale;
};

/// Interleaves planes into cells and back. `kValueCount` is the values per cell if that is small,
/// which lets the compiler vectorize, and otherwise 0.
template <typename Converter, size_t kValueCount>
class RowConverter {
 public:
  using Value = typename Converter::Value;

  [[gnu::always_inline]] RowConverter(Converter converter, const FieldPlanes& field,
                                      size_t value_count)
      : converter_(converter), planes_(field.values.data()), value_count_(value_count) {
    for (size_t index = 0; index < kValueCount; ++index)
      fixed_planes_[index] = planes_[index].data();
  }

  [[gnu::always_inline]] size_t get_cell_size() const {
    return (kValueCount != 0 ? kValueCount : value_count_) * sizeof(Value);
  }

  [[gnu::always_inline]] void load_cells(const uint8_t* cells, size_t count,
                                         size_t first_lane) const {
    visit_values(count, [=, converter = converter_](int16_t* plane, size_t cell, size_t position) {
      plane[first_lane + cell] =
          converter.load_value(load_unaligned<Value>(cells + position * sizeof(Value)));
    });
  }

  [[gnu::always_inline]] void store_cells(size_t first_lane, size_t count, uint8_t* cells) const {
    if (kValueCount == 0 && count >= kWordLoop) return store_long_cells(first_lane, count, cells);
    visit_values(count,
                 [=, converter = converter_](const int16_t* plane, size_t cell, size_t position) {
                   store_unaligned(cells + position * sizeof(Value),
                                   converter.store_value(plane[first_lane + cell]));
                 });
  }

 private:
  /// Interleaves 4 planes at a time by vector, so that one scalar store writes 4 values. The last
  /// planes and the last cells may overlap those before them.
  [[gnu::always_inline]] void store_long_cells(size_t first_lane, size_t count,
                                               uint8_t* cells) const {
    constexpr size_t kStepCount = 4;
    const size_t cell_size = get_cell_size();
    for (size_t next_index = 0; next_index < value_count_; next_index += kStepCount) {
      const size_t first_index = std::min(next_index, value_count_ - kStepCount);
      std::array<const int16_t*, kStepCount> planes;
      for (size_t index = 0; index < kStepCount; ++index)
        planes[index] = &planes_[first_index + index][first_lane];
      for (size_t next_cell = 0; next_cell < count; next_cell += kWordLoop) {
        const size_t first_cell = std::min(next_cell, count - kWordLoop);
        std::array<std::array<Value, kStepCount>, kWordLoop> parts;
        visit_overlapping_lanes(kWordLoop, [&](size_t cell) {
#pragma unroll
          for (size_t index = 0; index < kStepCount; ++index)
            parts[cell][index] = converter_.store_value(planes[index][first_cell + cell]);
        });
        uint8_t* output = cells + first_cell * cell_size + first_index * sizeof(Value);
#pragma clang loop vectorize(disable) unroll_count(4)
        for (size_t cell = 0; cell < kWordLoop; ++cell)
          std::memcpy(output + cell * cell_size, &parts[cell], sizeof(parts[cell]));
      }
    }
  }

  template <typename Visitor>
  [[gnu::always_inline]] void visit_values(size_t cell_count, Visitor visit) const {
    if constexpr (kValueCount != 0) {
      visit_overlapping_lanes(cell_count, [=, planes = fixed_planes_](size_t cell) {
#pragma unroll
        for (size_t index = 0; index < kValueCount; ++index) {
          [[clang::always_inline]] visit(planes[index], cell, cell * kValueCount + index);
        }
      });
    } else {
      for (size_t index = 0, value_count = value_count_; index < value_count; ++index) {
        int16_t* plane = planes_[index].data();
#pragma clang loop vectorize(disable) unroll_count(4)
        for (size_t cell = 0; cell < cell_count; ++cell)
          visit(plane, cell, cell * value_count + index);
      }
    }
  }

  Converter converter_;
  const Plane<int16_t>* planes_;
  size_t value_count_;
  std::array<int16_t*, kValueCount> fixed_planes_;
};

template <typename Converter, typename Visitor>
[[gnu::always_inline]] inline void visit_value_count(Converter converter, const FieldPlanes& field,
                                                     size_t count, Visitor& visit) {
  constexpr size_t kTriallelicCount = 6;
  [[clang::always_inline]] switch (count) {
    case 1:
      return visit(RowConverter<Converter, 1>(converter, field, count));
    case 2:
      return visit(RowConverter<Converter, 2>(converter, field, count));
    case 3:
      return visit(RowConverter<Converter, 3>(converter, field, count));
    case kTriallelicCount:
      return visit(RowConverter<Converter, kTriallelicCount>(converter, field, count));
    default:
      return visit(RowConverter<Converter, 0>(converter, field, count));
  }
}

/// Calls `visit` with the RowConverter of a numeric row. It serves all rows with the same key.
template <typename Visitor>
[[gnu::always_inline]] inline void visit_row_converter(const FieldPlanes& field, size_t row,
                                                       Visitor visit) {
  const size_t count = field.numeric_counts[row];
  switch (field.get_shape(row).type) {
    case ValueType::kInt8:
      return visit_value_count(Int8Converter(), field, count, visit);
    case ValueType::kInt16:
      return visit_value_count(Int16Converter(), field, count, visit);
    case ValueType::kInt32:
      return visit_value_count(Int32Converter(), field, count, visit);
    default:
      return visit_value_count(FloatConverter{static_cast<float>(kScales[field.forms[row]])}, field,
                               count, visit);
  }
}

}  // namespace fidelis::codec
