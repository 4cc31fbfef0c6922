#pragma once

#include <array>

#include "codec/typed_value.h"
#include "vcf/number_text.h"

/// VCF text of BCF vectors, byte for byte as htslib prints it. Each function returns the end of its
/// text, and may overwrite get_max_text_size() bytes and kMaxNumberTextBytes more.
namespace fidelis {

/// Includes one separator.
inline size_t get_max_text_size(FieldShape shape) {
  constexpr uint8_t kValueTextSizes[8] = {0, 5, 7, 12, 0, 14, 0, 1};
  return (size_t{kValueTextSizes[static_cast<uint8_t>(shape.type)]} * shape.value_count) + 2;
}

namespace internal {

/// Per bit pattern, its text and a comma, with their length in the highest byte. The end of a
/// vector has the element 0.
template <typename T>
using IntegerTexts = std::array<uint64_t, size_t{1} << (8 * sizeof(T))>;
const IntegerTexts<uint8_t>& get_int8_texts();
const IntegerTexts<uint16_t>& get_int16_texts();

}  // namespace internal

class ValueTextWriter {
 public:
  uint8_t* write_vector(uint8_t* output, FieldShape shape, const uint8_t* values) const {
    if (shape.value_count > 0) {
      if (shape.type == ValueType::kInt8) {
        return write_from_table<uint8_t>(output, int8_texts_, values, shape.value_count);
      }
      if (shape.type == ValueType::kInt16) {
        return write_from_table<uint16_t>(output, int16_texts_, values, shape.value_count);
      }
    }
    return write_other_vector(output, shape, values);
  }

  uint8_t* write_genotype(uint8_t* output, FieldShape shape, const uint8_t* values) const {
    if (shape != kDiploidShape || std::max(values[0], values[1]) > kMaxOneDigitCode) {
      return write_other_genotype(output, shape, values);
    }
    store_unaligned(output, get_diploid_text(values[0], values[1]) >> 8);
    return output + 3;
  }

  /// Writes a tab and the genotype for each of `sample_count` cells.
  uint8_t* write_genotype_columns(uint8_t* output, FieldShape shape, const uint8_t* cells,
                                  size_t sample_count) const;

 private:
  static constexpr FieldShape kDiploidShape = {ValueType::kInt8, 2};
  /// The code of allele 9, phased.
  static constexpr uint8_t kMaxOneDigitCode = 21;

  /// Returns a tab and three characters.
  static uint32_t get_diploid_text(uint8_t first_code, uint8_t second_code) {
    const auto get_digit = [](uint8_t code) -> uint8_t {
      return code < 2 ? '.' : '/' + (code >> 1);
    };
    const uint8_t separator = (second_code & 1) != 0 ? '|' : '/';
    return '\t' | (get_digit(first_code) << 8) | (separator << 16) | (get_digit(second_code) << 24);
  }

  template <typename T>
  static uint8_t* write_from_table(uint8_t* output, const uint64_t* texts, const uint8_t* values,
                                   size_t value_count) {
    uint8_t* end = output;
#pragma clang loop unroll(disable)
    for (size_t index = 0; index < value_count; ++index) {
      const uint64_t text = texts[load_unaligned<T>(values + (index * sizeof(T)))];
      // `bcftools view --trim-alt-alleles` leaves stale values after the end of a vector.
      if (text == 0) break;
      store_unaligned(end, text);
      end += text >> 56;
    }
    return end - (end != output);
  }

  static uint8_t* write_other_vector(uint8_t* output, FieldShape shape, const uint8_t* values);
  static uint8_t* write_other_genotype(uint8_t* output, FieldShape shape, const uint8_t* values);

  const uint64_t* int8_texts_ = internal::get_int8_texts().data();
  const uint64_t* int16_texts_ = internal::get_int16_texts().data();
};

}  // namespace fidelis
