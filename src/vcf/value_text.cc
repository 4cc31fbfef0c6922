#include "vcf/value_text.h"

#include <algorithm>

#include "vcf/output_record.h"

namespace fidelis {
namespace {

/// BCF 2.1 wrote this byte for a missing string.
constexpr uint8_t kMissingCharacter = 0x07;

uint8_t* write_missing_value(uint8_t* output) {
  *output = '.';
  return output + 1;
}

template <typename T>
void fill_integer_texts(internal::IntegerTexts<std::make_unsigned_t<T>>& texts) {
  constexpr int32_t kMissing = +std::numeric_limits<T>::min();
  for (int32_t value = kMissing; value <= std::numeric_limits<T>::max(); ++value) {
    std::array<uint8_t, kMaxNumberTextBytes> text{};
    uint8_t* end =
        value == kMissing ? write_missing_value(text.data()) : write_integer(text.data(), value);
    *end++ = ',';
    text[7] = end - text.data();
    texts[static_cast<std::make_unsigned_t<T>>(value)] =
        value == kMissing + 1 ? 0 : load_unaligned<uint64_t>(text.data());
  }
}

template <typename T>
const auto& get_integer_texts() {
  static internal::IntegerTexts<std::make_unsigned_t<T>> texts;
  [[maybe_unused]] static const bool is_filled = (fill_integer_texts<T>(texts), true);
  return texts;
}

uint8_t* write_characters(uint8_t* output, ByteSpan characters) {
  for (const uint8_t character : characters) {
    if (character == 0) break;
    *output++ = character == kMissingCharacter ? '.' : character;
  }
  return output;
}

}  // namespace

const internal::IntegerTexts<uint8_t>& internal::get_int8_texts() {
  return get_integer_texts<int8_t>();
}

const internal::IntegerTexts<uint16_t>& internal::get_int16_texts() {
  return get_integer_texts<int16_t>();
}

uint8_t* ValueTextWriter::write_other_vector(uint8_t* output, FieldShape shape,
                                             const uint8_t* values) {
  if (shape.get_cell_size() == 0) return write_missing_value(output);
  if (shape.type == ValueType::kChar) return write_characters(output, {values, shape.value_count});
  const bool is_float = shape.type == ValueType::kFloat;
  const uint32_t missing_bits = is_float ? kMissingFloatBits : kMissingInt32;
  for (size_t index = 0; index < shape.value_count; ++index) {
    const auto bits = load_unaligned<uint32_t>(values + (4 * index));
    if (bits == missing_bits + 1) break;
    if (index > 0) *output++ = ',';
    if (bits == missing_bits) {
      output = write_missing_value(output);
    } else {
      output = is_float ? write_float(output, std::bit_cast<float>(bits))
                        : write_integer(output, static_cast<int32_t>(bits));
    }
  }
  return output;
}

uint8_t* ValueTextWriter::write_other_genotype(uint8_t* output, FieldShape shape,
                                               const uint8_t* values) {
  const TypedValue cell{shape, {values, shape.get_cell_size()}};
  if (!cell.is_integer()) return write_other_vector(output, shape, values);
  size_t index = 0;
  for (; index < shape.value_count; ++index) {
    const int32_t code = cell.get_integer(index);
    if (code == kEndOfVectorInt32) break;
    if (index > 0) *output++ = (code & 1) != 0 ? '|' : '/';
    output = code < 2 ? write_missing_value(output) : write_integer(output, (code >> 1) - 1);
  }
  return index == 0 ? write_missing_value(output) : output;
}

uint8_t* ValueTextWriter::write_genotype_columns(uint8_t* __restrict output, FieldShape shape,
                                                 const uint8_t* __restrict cells,
                                                 size_t sample_count) const {
  if (shape == kDiploidShape) {
    uint8_t max_code = 0;
    for (size_t index = 0; index < 2 * sample_count; ++index) {
      max_code = std::max(max_code, cells[index]);
    }
    if (max_code <= kMaxOneDigitCode) {
      // Every column has four bytes, so the compiler vectorizes this loop.
      for (size_t index = 0; index < sample_count; ++index) {
        store_unaligned(output + (4 * index),
                        get_diploid_text(cells[2 * index], cells[(2 * index) + 1]));
      }
      return output + (4 * sample_count);
    }
  }
  for (size_t index = 0; index < sample_count; ++index) {
    *output++ = '\t';
    output = write_genotype(output, shape, cells + (index * shape.get_cell_size()));
  }
  return output;
}

}  // namespace fidelis
