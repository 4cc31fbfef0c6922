#include "query/rows/cell_conversion.h"

#include <algorithm>
#include <array>

#include "codec/simd/long_loop.h"
#include "formats/vcf/byte_vector.h"
#include "formats/vcf/output_buffer.h"
#include "formats/vcf/output_record.h"

namespace fidelis {
namespace {

/// The end of a vector is the next bit pattern in every numeric type.
uint32_t get_missing_bits(ValueType type) {
  return type == ValueType::kFloat ? kMissingFloatBits : 1U << ((8 * get_value_size(type)) - 1);
}

/// Repeats the first `pattern_size` bytes of `output` until it has `size_bytes`.
void repeat_pattern(uint8_t* output, size_t pattern_size, size_t size_bytes) {
  for (size_t filled_size = pattern_size; filled_size < size_bytes; filled_size *= 2) {
    std::memcpy(output + filled_size, output, std::min(filled_size, size_bytes - filled_size));
  }
}

template <typename T>
void fill_words(T word, size_t count, uint8_t* output) {
  for (size_t index = 0; index < count; ++index)
    store_unaligned(output + (index * sizeof(T)), word);
}

void fill_values(ValueType type, uint32_t bits, size_t value_count, uint8_t* output) {
  const size_t value_size = get_value_size(type);
  if (value_size == 1) fill_words<uint8_t>(bits, value_count, output);
  if (value_size == 2) fill_words<uint16_t>(bits, value_count, output);
  if (value_size == 4) fill_words<uint32_t>(bits, value_count, output);
}

template <typename Input, typename Output>
void widen_values(const uint8_t* __restrict input, size_t value_count, uint8_t* __restrict output) {
  constexpr Output kInputMissing = +std::numeric_limits<Input>::min();
  constexpr Output kSentinelOffset = std::numeric_limits<Output>::min() - kInputMissing;
  codec::run_vectorized_if_long(value_count, [=] {
    for (size_t index = 0; index < value_count; ++index) {
      const Output value = +load_unaligned<Input>(input + (index * sizeof(Input)));
      store_unaligned<Output>(output + (index * sizeof(Output)),
                              value <= kInputMissing + 1 ? value + kSentinelOffset : value);
    }
  });
}

void convert_values(ValueType input_type, const uint8_t* input, size_t value_count,
                    ValueType output_type, uint8_t* output) {
  if (input_type == output_type) {
    copy_bytes({input, value_count * get_value_size(input_type)}, output);
  } else if (input_type == ValueType::kInt16) {
    widen_values<int16_t, int32_t>(input, value_count, output);
  } else if (output_type == ValueType::kInt16) {
    widen_values<int8_t, int16_t>(input, value_count, output);
  } else {
    widen_values<int8_t, int32_t>(input, value_count, output);
  }
}

ByteVector make_vector_ends(ValueType type) {
  std::array<uint8_t, sizeof(ByteVector)> bytes;
  fill_vector_ends(type, bytes.size() / get_value_size(type), bytes.data());
  return load_unaligned<ByteVector>(bytes.data());
}

/// Copies each cell with one load and one store, whose excess bytes are `vector_ends`.
void spread_cells(const uint8_t* input, size_t input_size, size_t cell_count,
                  ByteVector vector_ends, size_t output_size, uint8_t* output) {
  constexpr ByteVector kOffsets = {0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15};
  const auto is_value = kOffsets < static_cast<uint8_t>(input_size);
  for (size_t index = 0; index < cell_count; ++index) {
    const auto values = load_unaligned<ByteVector>(input + (index * input_size));
    store_unaligned<ByteVector>(output + (index * output_size), is_value ? values : vector_ends);
  }
}

template <typename T>
void clear_after_vector_ends(const FieldCells& cells, FieldShape shape, size_t sample_count,
                             uint8_t* output) {
  const auto vector_end = static_cast<T>(get_missing_bits(cells.shape.type) + 1);
  const auto is_vector_end = [&](size_t index) {
    return load_unaligned<T>(cells.data + (index * sizeof(T))) == vector_end;
  };
  constexpr size_t kStepValueCount = 32;
  const size_t value_count = sample_count * cells.shape.value_count;
  for (size_t first = 0; first < value_count; first += kStepValueCount) {
    const size_t end = std::min(first + kStepValueCount, value_count);
    // Few steps have the end of a vector; this test of a whole step is vectorized.
    T match_count = end - first < kStepValueCount;
    if (match_count == 0) {
      for (size_t index = 0; index < kStepValueCount; ++index)
        match_count += is_vector_end(first + index);
    }
    for (size_t index = first; match_count > 0 && index < end; ++index) {
      if (!is_vector_end(index)) continue;
      const size_t offset = index % cells.shape.value_count;
      const size_t output_index = (index / cells.shape.value_count * shape.value_count) + offset;
      fill_vector_ends(shape.type, cells.shape.value_count - offset,
                       output + (output_index * get_value_size(shape.type)));
      index += cells.shape.value_count - offset - 1;
    }
  }
}

}  // namespace

void fill_missing_values(ValueType type, size_t value_count, uint8_t* output) {
  fill_values(type, get_missing_bits(type), value_count, output);
}

void fill_vector_ends(ValueType type, size_t value_count, uint8_t* output) {
  fill_values(type, type == ValueType::kChar ? 0 : get_missing_bits(type) + 1, value_count, output);
}

void fill_missing_cells(FieldShape shape, bool is_genotype, size_t sample_count, uint8_t* output) {
  const size_t cell_size = shape.get_cell_size();
  if (cell_size * sample_count == 0) return;
  if (is_genotype && shape.type != ValueType::kChar) {
    std::memset(output, 0, cell_size * sample_count);
    return;
  }
  fill_vector_ends(shape.type, shape.value_count, output);
  fill_values(shape.type, shape.type == ValueType::kChar ? '.' : get_missing_bits(shape.type), 1,
              output);
  repeat_pattern(output, cell_size, cell_size * sample_count);
}

void widen_cells(const FieldCells& cells, FieldShape shape, size_t sample_count, uint8_t* output) {
  if (cells.shape.value_count == shape.value_count) {
    return convert_values(cells.shape.type, cells.data, sample_count * shape.value_count,
                          shape.type, output);
  }
  const size_t input_size = cells.shape.value_count * get_value_size(shape.type);
  const size_t output_size = shape.get_cell_size();
  fill_vector_ends(shape.type, sample_count * shape.value_count, output);
  size_t index = 0;
  if (input_size <= sizeof(ByteVector) && sample_count > 2) {
    // The cells near the end are left to the loop below, which writes nothing after a cell.
    constexpr size_t kStepCellCount = 64;
    const size_t excess_count = sizeof(ByteVector) / output_size;
    const ByteVector vector_ends = make_vector_ends(shape.type);
    std::array<uint8_t, (kStepCellCount + 1) * sizeof(ByteVector)> converted;
    while (index + excess_count < sample_count) {
      const size_t count = std::min(kStepCellCount, sample_count - excess_count - index);
      convert_values(cells.shape.type, cells.get_cell(index).data.data(),
                     count * cells.shape.value_count, shape.type, converted.data());
      spread_cells(converted.data(), input_size, count, vector_ends, output_size,
                   output + (index * output_size));
      index += count;
    }
  }
  for (; index < sample_count; ++index) {
    convert_values(cells.shape.type, cells.get_cell(index).data.data(), cells.shape.value_count,
                   shape.type, output + (index * output_size));
  }
}

void clear_stale_values(const FieldCells& cells, FieldShape shape, size_t sample_count,
                        uint8_t* output) {
  // A vector has a value before its end, so a stale one is at least the third.
  if (cells.shape.value_count < 3) return;
  const size_t value_size = get_value_size(cells.shape.type);
  if (value_size == 1) clear_after_vector_ends<uint8_t>(cells, shape, sample_count, output);
  if (value_size == 2) clear_after_vector_ends<uint16_t>(cells, shape, sample_count, output);
  if (value_size == 4) clear_after_vector_ends<uint32_t>(cells, shape, sample_count, output);
}

}  // namespace fidelis
