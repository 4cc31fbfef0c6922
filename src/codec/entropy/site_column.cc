#include "codec/entropy/site_column.h"

#include <array>

#include "codec/entropy/rice_code.h"
#include "codec/simd/plane.h"

namespace fidelis::codec {
namespace {

uint32_t fold_sign(uint32_t value) { return value << 1 ^ (0 - (value >> 31)); }
uint32_t unfold_sign(uint32_t value) { return value >> 1 ^ (0 - (value & 1)); }

/// Approximate: values that are equal modulo 64 are counted together.
int32_t find_frequent_value(std::span<const int32_t> values) {
  std::array<uint32_t, 64> counts{};
  for (const int32_t value : values) ++counts[value & 63];
  const auto residue = std::ranges::max_element(counts) - counts.begin();
  return *std::ranges::find_if(values, [&](int32_t value) { return (value & 63) == residue; });
}

}  // namespace

void write_site_column(std::span<const int32_t> values, BitWriter& writer) {
  if (values.empty()) return;
  const auto [minimum, maximum] = run_vectorized([=] {
    std::pair range(INT32_MAX, INT32_MIN);
    for (const int32_t value : values)
      range = {value < range.first ? value : range.first,
               value > range.second ? value : range.second};
    return range;
  });
  const int32_t center = minimum == maximum ? minimum : find_frequent_value(values);
  writer.write_gamma(fold_sign(center));
  if (minimum == maximum) return writer.write_gamma(0);

  const bool is_signed = center != minimum;
  const Plane<uint32_t> positions(values.size());
  const Plane<uint32_t> differences(values.size());
  size_t count = 0;
  uint32_t position = 0;
  uint64_t difference_sum = 0;
  for (const int32_t value : values) {
    const uint32_t difference = static_cast<uint32_t>(value) - center;
    const uint32_t code = is_signed ? fold_sign(difference) : difference;
    positions[count] = position++;
    differences[count] = code - 1;
    difference_sum += code;
    count += code != 0;
  }
  const unsigned low_bit_count = choose_rice_parameter(difference_sum - count, count);
  writer.write_gamma(count);
  writer.write_gamma(low_bit_count * 2 + is_signed);
  write_rice_positions({positions.data(), count}, choose_gap_parameter(values.size(), count),
                       writer);
  write_rice_array({differences.data(), count}, low_bit_count, writer);
}

void read_site_column(BitReader& reader, std::span<int32_t> values) {
  if (values.empty()) return;
  const uint32_t center = unfold_sign(reader.read_gamma());
  run_vectorized([=] { std::fill(values.begin(), values.end(), static_cast<int32_t>(center)); });
  const size_t count = reader.read_gamma();
  if (count == 0) return;
  const uint32_t parameters = reader.read_gamma();
  if (count > values.size() || parameters >= 64) return reader.set_failed();

  const Plane<uint32_t> positions(count);
  const Plane<uint32_t> differences(count);
  if (!read_rice_positions(reader, choose_gap_parameter(values.size(), count), values.size(),
                           {positions.data(), count}))
    return;
  read_rice_array(reader, parameters / 2, {differences.data(), count});
  run_vectorized([=, is_signed = parameters % 2 != 0, positions = positions.data(),
                  differences = differences.data()] {
    visit_lanes<kIntegerLoop>(round_up(count, kIntegerLoop), [=](size_t index) {
      const uint32_t code = differences[index] + 1;
      differences[index] = center + (is_signed ? unfold_sign(code) : code);
    });
#pragma clang loop vectorize(disable) unroll(disable)
    for (size_t index = 0; index < count; ++index)
      values[positions[index]] = static_cast<int32_t>(differences[index]);
  });
}

std::optional<int32_t> read_constant_site_column(BitReader& reader) {
  const uint32_t center = unfold_sign(reader.read_gamma());
  if (reader.read_gamma() != 0) return std::nullopt;
  return static_cast<int32_t>(center);
}

}  // namespace fidelis::codec
