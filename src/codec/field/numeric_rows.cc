#include "codec/field/numeric_rows.h"

#include <bit>
#include <cstring>

#include "base/byte_io.h"

namespace fidelis::codec {
namespace {

/// Each converter maps a BCF value to a plane value (`load`) and back (`store`).
struct Int8Converter {
  using Value = int8_t;
  static int16_t load(int8_t value) {
    return static_cast<int16_t>(value <= INT8_MIN + 1 ? value - INT8_MIN + INT16_MIN : value);
  }
  static int8_t store(int16_t value) {
    return static_cast<int8_t>(value <= kEndOfVector ? value | 0x80 : value);
  }
};

struct Int16Converter {
  using Value = int16_t;
  static int16_t load(int16_t value) { return value; }
  static int16_t store(int16_t value) { return value; }
};

struct Int32Converter {
  using Value = int32_t;
  static int16_t load(int32_t value) {
    return static_cast<int16_t>(value <= INT32_MIN + 1 ? value | 0x8000 : value);
  }
  static int32_t store(int16_t value) {
    return value <= kEndOfVector ? INT32_MIN + (value & 1) : value;
  }
};

/// IEEE 754 defines multiplication, addition and division exactly, so every CPU agrees.
struct FloatConverter {
  using Value = uint32_t;
  static constexpr uint32_t kMissingBits = 0x7f800001;

  int16_t load(uint32_t bits) const {
    // Adding 1.5 * 2^23 rounds to an integer and leaves it in the low bits.
    const auto rounded = std::bit_cast<uint32_t>(std::bit_cast<float>(bits) * scale + 12582912.0F);
    return static_cast<int16_t>(bits - kMissingBits < 2 ? bits - kMissingBits + 0x8000 : rounded);
  }
  uint32_t store(int16_t value) const {
    return value <= kEndOfVector ? kMissingBits + (value & 1)
                                 : std::bit_cast<uint32_t>(static_cast<float>(value) / scale);
  }

  float scale;
};

template <typename Visitor>
[[gnu::always_inline]] inline void visit_converter(int32_t type, int32_t form, Visitor visit) {
  [[clang::always_inline]] switch (static_cast<ValueType>(type)) {
    case ValueType::kInt8:
      return visit(Int8Converter());
    case ValueType::kInt16:
      return visit(Int16Converter());
    case ValueType::kInt32:
      return visit(Int32Converter());
    default:
      return visit(FloatConverter{static_cast<float>(kScales[form])});
  }
}

/// Calls `visit(index, sample)` for each value of a row. The frequent counts are constants, so
/// that the compiler can vectorize the interleaving.
template <typename Visitor>
[[gnu::always_inline]] inline void visit_values(size_t value_count, size_t sample_count,
                                                Visitor visit) {
  const auto visit_fixed = [=]<size_t... kIndexes>(std::index_sequence<kIndexes...>) {
    visit_lanes(sample_count, [=](size_t sample) {
      [[clang::always_inline]] (visit(kIndexes, sample, sample * sizeof...(kIndexes) + kIndexes),
                                ...);
    });
  };
  [[clang::always_inline]] switch (value_count) {
    case 1:
      return visit_fixed(std::make_index_sequence<1>());
    case 2:
      return visit_fixed(std::make_index_sequence<2>());
    case 3:
      return visit_fixed(std::make_index_sequence<3>());
    case 6:
      return visit_fixed(std::make_index_sequence<6>());
    default:
      for (size_t index = 0; index < value_count; ++index) {
        for (size_t sample = 0; sample < sample_count; ++sample) {
          visit(index, sample, sample * value_count + index);
        }
      }
  }
}

template <typename Converter>
bool is_lossless(Converter converter, const uint8_t* cells, size_t value_count) {
  using Value = typename Converter::Value;
  constexpr size_t kStepCount = 64;
  bool has_difference = false;
  run_vectorized([=, &has_difference] {
    Value difference = 0;
    for (size_t first = 0; first < value_count && difference == 0; first += kStepCount) {
      for (size_t index = first; index < std::min(value_count, first + kStepCount); ++index) {
        const auto value = load_unaligned<Value>(cells + index * sizeof(Value));
        difference |= value ^ converter.store(converter.load(value));
      }
    }
    has_difference = difference != 0;
  });
  return !has_difference;
}

using PlanePointers = std::array<int16_t*, kMaxNumericValueCount>;

PlanePointers get_plane_pointers(const FieldPlanes& field) {
  PlanePointers planes;
  for (size_t index = 0; index < field.values.size(); ++index) {
    planes[index] = field.values[index].data();
  }
  return planes;
}

/// Writes the cells of `sample_count` lanes from `first_lane` on.
template <bool kIsOneSample>
[[gnu::always_inline]] inline void store_numeric_cells(const FieldPlanes& field,
                                                       const PlanePointers& planes, size_t row,
                                                       size_t first_lane, size_t sample_count,
                                                       uint8_t* output) {
  const size_t value_count = field.numeric_counts[row];
  if (field.role == FieldRole::kGenotype) {
    const int16_t* words = planes[0] + first_lane;
    if (value_count == 2) {
      std::memcpy(output, words, kIsOneSample ? 2 : sample_count * 2);
    } else {
      visit_lanes(sample_count, [=](size_t sample) { output[sample] = words[sample] & 0xff; });
    }
    return;
  }
  visit_converter(field.types[row], field.forms[row], [&](auto converter) {
    const auto store_value = [=, &planes](size_t index, size_t sample, size_t position) {
      const auto value = converter.store(planes[index][first_lane + sample]);
      store_unaligned(output + position * sizeof(value), value);
    };
    if constexpr (kIsOneSample) {
#pragma clang loop vectorize(disable) unroll(disable)
      for (size_t index = 0; index < value_count; ++index) store_value(index, 0, index);
    } else {
      visit_values(value_count, sample_count, store_value);
    }
  });
}

template <bool kIsOneSample>
[[gnu::always_inline]] inline bool store_selected_rows(const Grid& grid, const FieldPlanes& field,
                                                       const RowDestination& destination) {
  const PlanePointers planes = get_plane_pointers(field);
  const std::span<const uint32_t> samples = destination.samples;
  const bool is_range = samples.back() - samples.front() + 1 == samples.size();
  for (size_t index = 0; index < destination.rows.size(); ++index) {
    const size_t row = destination.rows[index];
    const FieldShape shape = field.get_shape(row);
    if (shape != destination.output_shapes[index]) return false;
    const size_t cell_size = shape.get_cell_size();
    if (cell_size == 0) continue;
    uint8_t* output = destination.output_rows[index] + destination.first_output_sample * cell_size;
    if (field.forms[row] == kOpaqueForm) {
      const size_t run_size = is_range ? samples.size() * cell_size : cell_size;
      for (const uint32_t sample : samples.first(is_range ? 1 : samples.size())) {
        output = std::copy_n(field.cells[row] + sample * cell_size, run_size, output);
      }
    } else if (!kIsOneSample && is_range) {
      store_numeric_cells<false>(field, planes, row, row * grid.pitch + samples[0], samples.size(),
                                 output);
    } else {
      for (const uint32_t sample : samples.first(kIsOneSample ? 1 : samples.size())) {
        store_numeric_cells<true>(field, planes, row, row * grid.pitch + sample, 1, output);
        output += cell_size;
      }
    }
  }
  return true;
}

}  // namespace

int32_t choose_row_form(FieldRole role, FieldShape shape, int32_t allele_count,
                        const uint8_t* cells, uint32_t sample_count) {
  if (!allows_numeric_form(role, static_cast<int32_t>(shape.type),
                           static_cast<int32_t>(shape.value_count), allele_count)) {
    return kOpaqueForm;
  }
  const size_t value_count = size_t{shape.value_count} * sample_count;
  if (shape.type != ValueType::kFloat) {
    const bool fits =
        shape.type != ValueType::kInt32 || is_lossless(Int32Converter(), cells, value_count);
    return fits ? kIntegerForm : kOpaqueForm;
  }
  for (size_t form = kIntegerForm; form < kScales.size(); ++form) {
    if (is_lossless(FloatConverter{static_cast<float>(kScales[form])}, cells, value_count)) {
      return static_cast<int32_t>(form);
    }
  }
  return kOpaqueForm;
}

void allocate_value_planes(const Grid& grid, uint32_t row_count, FieldPlanes& field) {
  const bool is_genotype = field.role == FieldRole::kGenotype;
  // Predictors read the first plane in all rows.
  field.row_counts = {row_count};
  for (uint32_t row = row_count; row > 0 && !is_genotype; --row) {
    const size_t value_count = field.numeric_counts[row - 1];
    if (value_count > field.row_counts.size()) field.row_counts.resize(value_count, row);
  }
  for (const uint32_t count : field.row_counts) {
    field.values.push_back(grid.allocate_plane<int16_t>(count));
  }
}

void load_value_planes(const Grid& grid, FieldPlanes& field) {
  run_vectorized([&] {
    const PlanePointers planes = get_plane_pointers(field);
    const size_t sample_count = grid.sample_count;
    for (size_t row = 0; row < field.row_counts[0]; ++row) {
      const size_t value_count = field.numeric_counts[row];
      const size_t first_lane = row * grid.pitch;
      for (size_t index = 0; index < field.values.size() && row < field.row_counts[index];
           ++index) {
        int16_t* lanes = planes[index] + first_lane;
        std::fill(lanes + (index < value_count ? sample_count : 0), lanes + grid.pitch,
                  kEndOfVector);
      }
      if (value_count == 0) continue;
      visit_converter(field.types[row], field.forms[row], [&](auto converter) {
        using Value = typename decltype(converter)::Value;
        visit_values(
            value_count, sample_count,
            [=, &planes, cells = field.cells[row]](size_t index, size_t sample, size_t position) {
              planes[index][first_lane + sample] =
                  converter.load(load_unaligned<Value>(cells + position * sizeof(Value)));
            });
      });
    }
  });
}

bool store_rows(const Grid& grid, const FieldPlanes& field, const RowDestination& destination) {
  bool has_same_shapes = false;
  if (destination.samples.size() == 1) return store_selected_rows<true>(grid, field, destination);
  run_vectorized([&] { has_same_shapes = store_selected_rows<false>(grid, field, destination); });
  return has_same_shapes;
}

}  // namespace fidelis::codec
