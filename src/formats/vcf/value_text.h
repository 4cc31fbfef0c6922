#pragma once

#include <algorithm>
#include <cmath>

#include "codec/typed_value.h"
#include "formats/vcf/number_text.h"

/// VCF text of BCF vectors, byte for byte as htslib prints it, except that a tab or line end in a
/// string is percent-encoded and that Floats are exact. Each write_ function writes `separator` and
/// the vector, and returns the end. It may overwrite get_max_text_size() bytes and
/// kMaxNumberTextBytes more.
namespace fidelis {

/// Includes the separator.
inline size_t get_max_text_size(FieldShape shape) {
  constexpr uint8_t kValueTextSizes[8] = {0, 5, 7, 12, 0, 16, 0, 3};
  return (size_t{kValueTextSizes[static_cast<uint8_t>(shape.type)]} * shape.value_count) + 2;
}

/// Up to seven characters, and their count in the highest byte.
using TextWord = uint64_t;
constexpr TextWord make_text_word(uint64_t characters, uint64_t size) {
  return characters | (size << 56);
}
constexpr size_t get_text_size(TextWord word) { return word >> 56; }

/// Returns, by the bits of an int8 (uint8_t) or int16 (uint16_t) value, a comma and its text. The
/// end of a vector has the word 0.
template <typename T>
const TextWord* get_integer_words();

inline bool has_integer_words(FieldShape shape) {
  return shape.value_count > 0 &&
         (shape.type == ValueType::kInt8 || shape.type == ValueType::kInt16);
}

inline constexpr FieldShape kDiploidShape = {ValueType::kInt8, 2};
/// The GT code of allele 9, phased.
inline constexpr uint8_t kMaxOneDigitCode = 21;

/// Returns a tab and the three characters of two codes up to kMaxOneDigitCode.
inline uint32_t get_diploid_text(uint8_t first_code, uint8_t second_code) {
  const auto get_digit = [](uint8_t code) -> uint8_t { return code < 2 ? '.' : '/' + (code >> 1); };
  const uint8_t separator = (second_code & 1) != 0 ? '|' : '/';
  return '\t' | (get_digit(first_code) << 8) | (separator << 16) | (get_digit(second_code) << 24);
}

namespace internal {

/// These write no separator.
uint8_t* write_wide_vector(uint8_t* output, FieldShape shape, const uint8_t* values,
                           bool rounds_floats = false);
uint8_t* write_any_genotype(uint8_t* output, FieldShape shape, const uint8_t* values);

}  // namespace internal

inline uint8_t* write_genotype(uint8_t* output, uint8_t separator, FieldShape shape,
                               const uint8_t* values) {
  if (shape != kDiploidShape || std::max(values[0], values[1]) > kMaxOneDigitCode) {
    *output = separator;
    return internal::write_any_genotype(output + 1, shape, values);
  }
  store_unaligned(output, get_diploid_text(values[0], values[1]));
  *output = separator;
  return output + 4;
}

/// Writes a vector of ValueType::kFloat with write_rounded_float().
inline uint8_t* write_rounded_vector(uint8_t* output, uint8_t separator, FieldShape shape,
                                     const uint8_t* values) {
  *output = separator;
  return internal::write_wide_vector(output + 1, shape, values, /*rounds_floats=*/true);
}

class ValueTextWriter {
 public:
  uint8_t* write_vector(uint8_t* output, uint8_t separator, FieldShape shape,
                        const uint8_t* values) const {
    // Most alleles.
    if (shape == FieldShape{ValueType::kChar, 1} && values[0] >= ' ') {
      store_unaligned(output, static_cast<uint16_t>(separator | (values[0] << 8)));
      return output + 2;
    }
    // Most INFO values. Both sentinels are NaNs.
    if (shape == FieldShape{ValueType::kFloat, 1} && !std::isnan(load_unaligned<float>(values))) {
      *output = separator;
      return write_float(output + 1, load_unaligned<float>(values));
    }
    uint8_t* const end =
        !has_integer_words(shape) ? internal::write_wide_vector(output + 1, shape, values)
        : shape.type == ValueType::kInt8
            ? write_words<uint8_t>(output, int8_words_, values, shape.value_count)
            : write_words<uint16_t>(output, int16_words_, values, shape.value_count);
    *output = separator;
    return std::max(end, output + 1);
  }

 private:
  template <typename T>
  static uint8_t* write_words(uint8_t* output, const TextWord* table, const uint8_t* values,
                              size_t value_count) {
#pragma clang loop unroll(disable)
    for (size_t index = 0; index < value_count; ++index) {
      const TextWord word = table[load_unaligned<T>(values + (index * sizeof(T)))];
      // `bcftools view --trim-alt-alleles` leaves stale values after the end of a vector.
      if (word == 0) break;
      store_unaligned(output, word);
      output += get_text_size(word);
    }
    return output;
  }

  const TextWord* int8_words_ = get_integer_words<uint8_t>();
  const TextWord* int16_words_ = get_integer_words<uint16_t>();
};

}  // namespace fidelis
