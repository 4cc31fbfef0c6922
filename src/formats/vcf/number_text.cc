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

constexpr auto kThreeDigitTexts = make_number_texts(true);

uint8_t* write_unsigned(uint8_t* output, uint64_t value) {
  if (value < kSmallNumberCount) return write_integer(output, static_cast<int64_t>(value));
  output = write_unsigned(output, value / kSmallNumberCount);
  store_unaligned(output, kThreeDigitTexts[value % kSmallNumberCount]);
  return output + 3;
}

/// Writes `value`, which is from 0.0001 to 999999, without an exponent.
uint8_t* write_fixed_point(uint8_t* output, double value) {
  static constexpr std::array<double, 11> kDecades = {1e-4, 1e-3, 1e-2, 1e-1, 1,  1e1,
                                                      1e2,  1e3,  1e4,  1e5,  1e6};
  static constexpr std::array<double, 10> kScales = {1e9, 1e8, 1e7, 1e6, 1e5,
                                                     1e4, 1e3, 1e2, 1e1, 1};
  // 1233 / 4096 is log10(2), so the binary exponent gives the decade or the one before it.
  const int exponent = static_cast<int>(std::bit_cast<uint64_t>(value) >> 52) - 1023;
  size_t decade = std::max(0, ((exponent * 1233) >> 12) + 4);
  decade += value >= kDecades[decade + 1];
  // The product is exact. Ties round up, as in htslib and unlike in printf.
  auto significand = static_cast<uint32_t>(std::floor(value * kScales[decade] + 0.5));
  if (significand == 1000000) {
    significand = 100000;
    ++decade;
  }
  const uint64_t digits = (kThreeDigitTexts[significand / 1000] & 0xffffff) |
                          uint64_t{kThreeDigitTexts[significand % 1000] & 0xffffff} << 24;
  const int digit_count = 8 - std::countl_zero(digits ^ 0x303030303030) / 8;
  const int integer_digit_count = static_cast<int>(decade) - 3;
  if (integer_digit_count <= 0) {
    store_unaligned(output, load_unaligned<uint64_t>(view_as_bytes("0.000000").data()));
    output += 2 - integer_digit_count;
    store_unaligned(output, digits);
    return output + digit_count;
  }
  store_unaligned(output, digits);
  if (digit_count <= integer_digit_count) return output + integer_digit_count;
  output[integer_digit_count] = '.';
  store_unaligned(output + integer_digit_count + 1, digits >> 8 * integer_digit_count);
  return output + digit_count + 1;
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
  if (std::signbit(value)) *output++ = '-';
  const double magnitude = std::fabs(value);
  if (magnitude == 0) {
    *output = '0';
    return output + 1;
  }
  if (magnitude >= 1e-4 && magnitude <= 999999) return write_fixed_point(output, magnitude);
  char* const text = reinterpret_cast<char*>(output);
  const auto result =
      std::to_chars(text, text + kMaxNumberTextBytes - 1, magnitude, std::chars_format::general, 6);
  return output + (result.ptr - text);
}

}  // namespace fidelis
