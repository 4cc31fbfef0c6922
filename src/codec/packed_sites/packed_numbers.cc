#include "codec/packed_sites/packed_numbers.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cmath>
#include <optional>

namespace fidelis::packed_sites {
namespace {

constexpr auto kScales = std::to_array<double>(
    {1, 1e-1, 1e-2, 1e-3, 1e-4, 1e-5, 1e-6, 1e-7, 1e-8, 1e-9, 1e-10, 1e-11, 1e-12, 1e-13, 1e-14});
/// The exponent of a mantissa that is the bits themselves.
constexpr uint32_t kRawExponent = kScales.size();
/// Beyond this, the bits of a float are about as short as its digits.
constexpr double kMaxShortMantissa = 1 << 22;
/// Beyond this, a value with a fixed number of significant digits takes its own exponent.
constexpr double kMaxUsualMantissa = 1 << 22;
constexpr size_t kSampleCount = 64;

uint32_t scale_mantissa(uint32_t mantissa, double scale) {
  return std::bit_cast<uint32_t>(static_cast<float>(static_cast<int32_t>(mantissa) * scale));
}

std::optional<uint32_t> find_mantissa(uint32_t bits, uint32_t exponent, double max_mantissa) {
  const double scaled = std::nearbyint(std::bit_cast<float>(bits) / kScales[exponent]);
  if (!(std::abs(scaled) <= max_mantissa)) return std::nullopt;
  const auto mantissa = static_cast<uint32_t>(static_cast<int32_t>(scaled));
  if (scale_mantissa(mantissa, kScales[exponent]) != bits) return std::nullopt;
  return mantissa;
}

uint32_t find_least_exponent(uint32_t bits) {
  uint32_t exponent = 0;
  while (exponent < kRawExponent && !find_mantissa(bits, exponent, kMaxShortMantissa)) ++exponent;
  return exponent;
}

/// Returns the exponent that suits nearly all decimals; kRawExponent if most floats are not.
uint32_t choose_usual_exponent(const Integers& bits) {
  std::array<uint32_t, kRawExponent + 1> histogram{};
  const size_t sample_count = std::min(kSampleCount, bits.size());
  for (size_t index = 0; index < sample_count; ++index) {
    ++histogram[find_least_exponent(bits[index * bits.size() / sample_count])];
  }
  const size_t decimal_count = sample_count - histogram[kRawExponent];
  if (3 * decimal_count <= 2 * sample_count) return kRawExponent;
  uint32_t exponent = 0;
  for (size_t count = histogram[0]; 16 * count < 15 * decimal_count;) {
    count += histogram[++exponent];
  }
  return exponent;
}

}  // namespace

Numbers::Numbers(Integers bits, bool has_floats) : mantissas_(std::move(bits)) {
  const uint32_t usual_exponent = has_floats ? choose_usual_exponent(mantissas_) : kRawExponent;
  if (usual_exponent == kRawExponent) return;
  exponents_ = Integers(mantissas_.size());
  for (size_t index = 0; index < mantissas_.size(); ++index) {
    uint32_t& value = mantissas_[index];
    uint32_t exponent = usual_exponent;
    std::optional<uint32_t> mantissa = find_mantissa(value, exponent, kMaxUsualMantissa);
    if (!mantissa) {
      exponent = find_least_exponent(value);
      if (exponent != kRawExponent) mantissa = find_mantissa(value, exponent, kMaxShortMantissa);
    }
    exponents_[index] = exponent;
    value = mantissa.value_or(value);
  }
}

Result<Numbers> Numbers::read_numbers(ByteReader& reader, size_t count, IndexSpan indexes) {
  Numbers numbers;
  if (count == 0) return numbers;
  const auto has_exponents = reader.read_fixed<uint8_t>();
  if (has_exponents == 1)
    numbers.exponents_ = FIDELIS_TRY(read_packed_integers(reader, count, indexes));
  if (has_exponents > 1 || find_maximum(numbers.exponents_) > kRawExponent) {
    return make_site_corruption_error("exponent");
  }
  numbers.mantissas_ = FIDELIS_TRY(read_packed_integers(reader, count, indexes));
  return numbers;
}

void Numbers::append_numbers(Bytes& output) const {
  if (mantissas_.size() == 0) return;
  output.push_back(exponents_.size() == 0 ? 0 : 1);
  append_packed_integers(output, exponents_);
  append_packed_integers(output, mantissas_);
}

Numbers Numbers::select_numbers(IndexSpan indexes) const {
  Numbers selected;
  selected.mantissas_ = gather_elements(mantissas_, indexes);
  if (exponents_.size() != 0) selected.exponents_ = gather_elements(exponents_, indexes);
  return selected;
}

Integers Numbers::unpack_bits() && {
  // Most groups have one exponent, and so need no table lookup per value.
  constexpr size_t kGroupCount = 32;
  static_assert(kGroupCount <= codec::Plane<uint32_t>::kSlackCount);
  const size_t count = exponents_.size();
  if (count == 0) return std::move(mantissas_);
  std::fill_n(exponents_.end(), kGroupCount, exponents_[count - 1]);
  std::fill_n(mantissas_.end(), kGroupCount, 0);
  codec::run_vectorized([count, values = mantissas_.data(), exponents = exponents_.data()] {
    for (size_t first = 0; first < count; first += kGroupCount) {
      uint32_t* const group = values + first;
      const uint32_t* const group_exponents = exponents + first;
      uint32_t differences = 0;
#pragma clang loop unroll(disable)
      for (size_t index = 0; index < kGroupCount; ++index)
        differences |= group_exponents[index] ^ group_exponents[0];
      if (differences == 0 && group_exponents[0] != kRawExponent) {
        const double scale = kScales[group_exponents[0]];
        for (size_t index = 0; index < kGroupCount; ++index)
          group[index] = scale_mantissa(group[index], scale);
        continue;
      }
      for (size_t index = 0; index < kGroupCount; ++index) {
        const uint32_t exponent = group_exponents[index];
        const uint32_t bits = scale_mantissa(group[index], kScales[exponent % kRawExponent]);
        group[index] = exponent == kRawExponent ? group[index] : bits;
      }
    }
  });
  return std::move(mantissas_);
}

}  // namespace fidelis::packed_sites
