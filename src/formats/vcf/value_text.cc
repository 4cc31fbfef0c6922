#include "formats/vcf/value_text.h"

#include <vector>

#include "formats/vcf/output_record.h"

namespace fidelis {
namespace {

/// BCF 2.1 wrote this byte for a missing string.
constexpr uint8_t kMissingCharacter = 0x07;

uint8_t* write_missing_value(uint8_t* output) {
  *output = '.';
  return output + 1;
}

template <typename T>
std::vector<TextWord> make_integer_words() {
  constexpr int32_t kMissing = +std::numeric_limits<std::make_signed_t<T>>::min();
  std::vector<TextWord> words(size_t{1} << (8 * sizeof(T)));
  for (int32_t value = kMissing; value < -kMissing; ++value) {
    if (value == kMissing + 1) continue;
    std::array<uint8_t, 1 + kMaxNumberTextBytes> text = {','};
    const uint8_t* const end =
        value == kMissing ? write_missing_value(&text[1]) : write_integer(&text[1], value);
    const size_t size = end - text.data();
    const uint64_t mask = (uint64_t{1} << (8 * size)) - 1;
    words[static_cast<T>(value)] =
        make_text_word(load_unaligned<uint64_t>(text.data()) & mask, size);
  }
  return words;
}

uint8_t* write_characters(uint8_t* output, ByteSpan characters) {
  for (const uint8_t character : characters) {
    if (character == 0) break;
    if (character == '\t' || character == '\n' || character == '\r') [[unlikely]] {
      output = std::copy_n(character == '\t'   ? "%09"
                           : character == '\n' ? "%0A"
                                               : "%0D",
                           3, output);
      continue;
    }
    *output++ = character == kMissingCharacter ? '.' : character;
  }
  return output;
}

}  // namespace

template <typename T>
const TextWord* get_integer_words() {
  static const std::vector<TextWord> words = make_integer_words<T>();
  return words.data();
}
template const TextWord* get_integer_words<uint8_t>();
template const TextWord* get_integer_words<uint16_t>();

uint8_t* internal::write_wide_vector(uint8_t* output, FieldShape shape, const uint8_t* values,
                                     bool rounds_floats) {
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
    } else if (rounds_floats) {
      output = write_rounded_float(output, std::bit_cast<float>(bits));
    } else {
      output = is_float ? write_float(output, std::bit_cast<float>(bits))
                        : write_integer(output, static_cast<int32_t>(bits));
    }
  }
  return output;
}

uint8_t* internal::write_any_genotype(uint8_t* output, FieldShape shape, const uint8_t* values) {
  const TypedValue cell{shape, {values, shape.get_cell_size()}};
  if (!cell.is_integer()) return write_wide_vector(output, shape, values);
  size_t index = 0;
  for (; index < shape.value_count; ++index) {
    const int32_t code = cell.get_integer(index);
    if (code == kEndOfVectorInt32) break;
    if (index > 0) *output++ = (code & 1) != 0 ? '|' : '/';
    output = code < 2 ? write_missing_value(output) : write_integer(output, (code >> 1) - 1);
  }
  return index == 0 ? write_missing_value(output) : output;
}

}  // namespace fidelis
