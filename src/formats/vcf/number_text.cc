#include "formats/vcf/number_text.h"

#include <algorithm>
#include <charconv>
#include <cmath>

#include "codec/simd/plane.h"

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

/// The values from 0.0001 to 999999 have no exponent. Those of decade i start at kDecades[i], and
/// have 6 digits when multiplied by kScales[i].
constexpr std::array<double, 11> kDecades = {1e-4, 1e-3, 1e-2, 1e-1, 1,  1e1,
                                             1e2,  1e3,  1e4,  1e5,  1e6};
constexpr std::array<double, 10> kScales = {1e9, 1e8, 1e7, 1e6, 1e5, 1e4, 1e3, 1e2, 1e1, 1};
constexpr uint32_t kSignificandLimit = 1000000;

/// The functions below have no branch, because signs and magnitudes vary at random within a key.

bool is_zero(uint32_t float_bits) { return (float_bits & INT32_MAX) == 0; }

/// Returns 1 for 0, whose text then differs in one bit.
double get_magnitude(uint32_t float_bits) {
  return std::bit_cast<float>(
      (float_bits & INT32_MAX) |
      (std::bit_cast<uint32_t>(1.0F) & (0 - static_cast<uint32_t>(is_zero(float_bits)))));
}

bool has_fixed_point(double magnitude) { return (magnitude >= 1e-4) & (magnitude <= 999999); }

/// The product is exact. Ties round up, as in htslib and unlike in printf.
uint32_t round_significand(double magnitude, double scale) {
  return static_cast<uint32_t>(static_cast<int32_t>((2 * magnitude * scale) + 1)) / 2;
}

bool is_same_float(double magnitude, uint32_t significand, double scale) {
  return static_cast<float>(static_cast<int32_t>(significand) / scale) == magnitude;
}

/// Readers parse a Float either directly or, as htslib does, as a double.
bool is_text_of_float(const uint8_t* start, const uint8_t* end, float value) {
  const std::string_view text = view_as_text({start, end});
  float narrow_value = 0;
  double wide_value = 0;
  std::from_chars(text.begin(), text.end(), narrow_value);
  std::from_chars(text.begin(), text.end(), wide_value);
  return narrow_value == value && static_cast<float>(wide_value) == value;
}

/// `format` has the further arguments of std::to_chars().
uint8_t* write_formatted_float(uint8_t* output, float value, auto... format) {
  char* const text = reinterpret_cast<char*>(output);
  return output +
         (std::to_chars(text, text + kMaxNumberTextBytes - 1, value, format...).ptr - text);
}

struct FixedPointText {
  uint64_t first_word;
  uint64_t second_word;
  uint32_t size;
};

/// `digits` are 6 characters, of which all after `digit_count` are zeros.
[[gnu::always_inline]] inline FixedPointText insert_point(uint64_t digits, uint32_t digit_count,
                                                          uint32_t decade) {
  const bool is_fraction = decade < 4;
  // For a fraction, the size of "0." and the zeros after it; else the digits before the point.
  const uint32_t head_size = is_fraction ? 5 - decade : decade - 3;
  const uint64_t shift = uint64_t{8} * head_size;
  const uint64_t head_mask = (uint64_t{1} << shift) - 1;
  const uint64_t fraction = (0x3030302e30 & head_mask) | (digits << shift);
  const uint64_t mixed =
      (digits & head_mask) | (uint64_t{'.'} << shift) | ((digits & ~head_mask) << 8);
  const uint32_t mixed_size = digit_count > head_size ? digit_count + 1 : head_size;
  return {is_fraction ? fraction : mixed, digits >> (64 - shift),
          is_fraction ? head_size + digit_count : mixed_size};
}

template <bool kIsExact>
uint8_t* write_fixed_point(uint8_t* output, double magnitude, bool is_zero) {
  // 1233 / 4096 is log10(2), so the binary exponent gives the decade or the one before it.
  const int exponent = static_cast<int>(std::bit_cast<uint64_t>(magnitude) >> 52) - 1023;
  uint32_t decade = std::max(0, ((exponent * 1233) >> 12) + 4);
  decade += magnitude >= kDecades[decade + 1];
  uint32_t significand = round_significand(magnitude, kScales[decade]);
  if (kIsExact && !is_same_float(magnitude, significand, kScales[decade]))
    return write_formatted_float(output, static_cast<float>(magnitude));
  if (significand == kSignificandLimit) [[unlikely]] {
    significand /= 10;
    ++decade;
  }
  const uint64_t digits = (kThreeDigitTexts[significand / 1000] & 0xffffff) |
                          uint64_t{kThreeDigitTexts[significand % 1000] & 0xffffff} << 24;
  const FixedPointText text =
      insert_point(digits ^ static_cast<uint64_t>(is_zero),
                   8 - (std::countl_zero(digits ^ kZeroDigits) / 8), decade);
  store_unaligned(output, text.first_word);
  store_unaligned(output + sizeof(uint64_t), text.second_word);
  return output + text.size;
}

template <bool kIsExact>
uint8_t* write_signed_float(uint8_t* output, float value) {
  *output = '-';
  output += std::signbit(value) ? 1 : 0;
  const auto bits = std::bit_cast<uint32_t>(value);
  const double magnitude = get_magnitude(bits);
  if (has_fixed_point(magnitude)) [[likely]]
    return write_fixed_point<kIsExact>(output, magnitude, is_zero(bits));
  value = std::abs(value);
  uint8_t* end = write_formatted_float(output, value, std::chars_format::general, 6);
  if (!kIsExact || is_text_of_float(output, end, value)) return end;
  end = write_formatted_float(output, value);
  if (is_text_of_float(output, end, value)) return end;
  // As a double, the shortest text 7.038531e-26 rounds to the next float.
  return write_formatted_float(output, value, std::chars_format::general, 8);
}

/// Returns the three digits of `value` as bytes from 0 to 9.
[[gnu::always_inline]] inline uint32_t split_digits(uint32_t value) {
  const uint32_t hundreds = (value * 41) >> 12;
  const uint32_t tens = (value * 205) >> 11;
  return hundreds | ((tens - (10 * hundreds)) << 8) | ((value - (10 * tens)) << 16);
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
  return write_signed_float<true>(output, value);
}

uint8_t* write_rounded_float(uint8_t* output, float value) {
  return write_signed_float<false>(output, value);
}

void FloatTexts::format_magnitudes(const std::array<uint32_t, kCount>& float_bits) {
  codec::run_vectorized([this, float_bits = float_bits.data()] {
    codec::visit_lanes<codec::kIntegerLoop>(kCount, [=, this](size_t index) {
      const bool is_regular = has_fixed_point(get_magnitude(float_bits[index]));
      const double magnitude = is_regular ? get_magnitude(float_bits[index]) : 1;
      uint32_t decade = 0;
      double scale = kScales[0];
#pragma clang loop unroll(full)
      for (size_t next = 1; next < kScales.size(); ++next) {
        decade += magnitude >= kDecades[next];
        scale = magnitude >= kDecades[next] ? kScales[next] : scale;
      }
      const uint32_t significand = round_significand(magnitude, scale);
      const uint32_t high = split_digits(significand / 1000);
      const uint32_t low = split_digits(significand % 1000);
      const uint32_t last = low != 0 ? low : high;
      const uint32_t digit_count = (low != 0 ? 4 : 1) + (last > 0xff) + (last > 0xffff);
      const uint64_t digits =
          kZeroDigits | (high ^ is_zero(float_bits[index])) | (uint64_t{low} << 24);
      const FixedPointText text = insert_point(digits, digit_count, decade);
      first_words[index] = text.first_word;
      second_words[index] = text.second_word;
      const bool is_exact = is_same_float(magnitude, significand, scale);
      sizes[index] = is_regular && is_exact && significand < kSignificandLimit ? text.size : 0;
    });
  });
}

}  // namespace fidelis
