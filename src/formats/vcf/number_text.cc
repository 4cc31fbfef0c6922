#include "formats/vcf/number_text.h"

#include <algorithm>
#include <charconv>
#include <cmath>

namespace fidelis {
namespace {

using internal::kSmallNumberCount;

constexpr std::array<uint32_t, kSmallNumberCount> make_number_texts(bool has_leading_zeros) {
  std::array<uint32_t, kSmallNumberCount> texts{};
  for (uint32_t value = 0; value < kSmallNumberCount; ++value) {
    const uint32_t digits = 0x303030 + (value / 100 | value / 10 % 10 << 8 | value % 10 << 16);
    const uint32_t digit_count = has_leading_zeros || value >= 100 ? 3 : value >= 10 ? 2 : 1;
    texts[value] = digits >> 8 * (3 - digit_count) | digit_count << 24;
  }
  return texts;
}

constexpr uint64_t kZeroDigits = 0x303030303030;
constexpr auto kThreeDigitTexts = make_number_texts(true);

uint8_t* write_unsigned(uint8_t* output, uint64_t value) {
  if (value < kSmallNumberCount) return write_integer(output, static_cast<int64_t>(value));
  output = write_unsigned(output, value / kSmallNumberCount);
  store_unaligned(output, kThreeDigitTexts[value % kSmallNumberCount]);
  return output + 3;
}

/// Writes `value`, which is from 0.0001 to 999999, without an exponent; with `is_zero`, a value of
/// 1 as "0". It avoids branches, because signs and magnitudes vary at random within a key.
uint8_t* write_fixed_point(uint8_t* output, double value, bool is_zero) {
  static constexpr std::array<double, 11> kDecades = {1e-4, 1e-3, 1e-2, 1e-1, 1,  1e1,
                                                      1e2,  1e3,  1e4,  1e5,  1e6};
  static constexpr std::array<double, 10> kScales = {1e9, 1e8, 1e7, 1e6, 1e5,
                                                     1e4, 1e3, 1e2, 1e1, 1};
  // 1233 / 4096 is log10(2), so the binary exponent gives the decade or the one before it.
  const int exponent = static_cast<int>(std::bit_cast<uint64_t>(value) >> 52) - 1023;
  size_t decade = std::max(0, ((exponent * 1233) >> 12) + 4);
  decade += value >= kDecades[decade + 1];
  // The product is exact. Ties round up, as in htslib and unlike in printf.
  auto significand =
      static_cast<uint32_t>(static_cast<int32_t>((2 * value * kScales[decade]) + 1)) / 2;
  if (significand == 1000000) [[unlikely]] {
    significand = 100000;
    ++decade;
  }
  const uint64_t digits = (kThreeDigitTexts[significand / 1000] & 0xffffff) |
                          uint64_t{kThreeDigitTexts[significand % 1000] & 0xffffff} << 24;
  const int digit_count = 8 - std::countl_zero(digits ^ kZeroDigits) / 8;
  // The digits before the point, and the zeros after it.
  const int integer_digit_count = std::max(static_cast<int>(decade) - 3, 0);
  const int zero_count = std::max(3 - static_cast<int>(decade), 0);
  const int point_index = std::max(integer_digit_count, 1);
  const int fraction_digit_count = digit_count - integer_digit_count;
  const uint64_t integer_mask = 0 - static_cast<uint64_t>(integer_digit_count > 0);
  store_unaligned(output, kZeroDigits | ((digits ^ static_cast<uint64_t>(is_zero)) & integer_mask));
  output[point_index] = '.';
  store_unaligned(output + point_index + 1 + zero_count, digits >> 8 * integer_digit_count);
  return output + point_index +
         ((1 + zero_count + fraction_digit_count) & -static_cast<int>(fraction_digit_count > 0));
}

}  // namespace

const std::array<uint32_t, kSmallNumberCount> internal::kSmallNumberTexts =
    make_number_texts(false);

uint8_t* internal::write_large_integer(uint8_t* output, int64_t value) {
  if (value >= 0) return write_unsigned(output, value);
  *output = '-';
  return write_unsigned(output + 1, 0 - static_cast<uint64_t>(value));
}

uint8_t* write_float(uint8_t* output, float value) {
  *output = '-';
  output += std::signbit(value) ? 1 : 0;
  const uint32_t bits = std::bit_cast<uint32_t>(value) & INT32_MAX;
  const bool is_zero = bits == 0;
  const double magnitude = std::bit_cast<float>(
      bits | (std::bit_cast<uint32_t>(1.0F) & (0 - static_cast<uint32_t>(is_zero))));
  if (magnitude >= 1e-4 && magnitude <= 999999) [[likely]]
    return write_fixed_point(output, magnitude, is_zero);
  char* const text = reinterpret_cast<char*>(output);
  const auto result =
      std::to_chars(text, text + kMaxNumberTextBytes - 1, magnitude, std::chars_format::general, 6);
  return output + (result.ptr - text);
}

}  // namespace fidelis
