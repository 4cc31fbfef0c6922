#include "codec/packed_sites/packed_integers.h"

#include <gtest/gtest.h>

#include <bit>
#include <functional>

#include "base/random.h"
#include "codec/packed_sites/packed_values.h"

namespace fidelis::packed_sites {
namespace {

using codec::SimdLevel;

/// Returns the size in bits per value, having checked the round trip with every instruction set.
double encode_integers(size_t count, const std::function<uint32_t(uint64_t index)>& get_value) {
  const codec::ScratchScope scope;
  std::vector<uint32_t> values(count);
  for (size_t index = 0; index < count; ++index) values[index] = get_value(index);
  Bytes bytes;
  append_packed_integers(bytes, values);
  for (const SimdLevel level : {SimdLevel::kBaseline, SimdLevel::kAvx2, SimdLevel::kAvx512}) {
    codec::limit_simd_level(level);
    Bytes other_bytes;
    append_packed_integers(other_bytes, values);
    EXPECT_EQ(other_bytes, bytes);
    ByteReader reader(bytes);
    EXPECT_TRUE(std::ranges::equal(read_packed_integers(reader, count).take_value(), values));
    EXPECT_TRUE(check_column_end(reader).is_ok());
  }
  for (const uint32_t step : {3, 17, 100}) {
    std::vector<uint32_t> indexes;
    for (uint32_t index = (count - 1) % step; index < count; index += step)
      indexes.push_back(index);
    ByteReader reader(bytes);
    EXPECT_TRUE(std::ranges::equal(read_packed_integers(reader, count, indexes).take_value(),
                                   gather_values(values, indexes)));
    EXPECT_TRUE(check_column_end(reader).is_ok());
  }
  return 8.0 * static_cast<double>(bytes.size()) / static_cast<double>(count);
}

TEST(PackedIntegers, RoundTripEveryWidthAndBlockRemainder) {
  for (uint32_t width = 0; width <= 32; ++width) {
    for (const size_t count : {1, 7, 255, 256, 257, 1000}) {
      SCOPED_TRACE(fmt::format("width={} count={}", width, count));
      const auto draw = [&](uint64_t index) { return (mix_bits(index) >> 32) >> (32 - width); };
      EXPECT_LE(encode_integers(count, draw), width + (64.0 / static_cast<double>(count)));
      encode_integers(count,
                      [&](uint64_t index) { return draw(index) >> (mix_bits(~index) % 32); });
    }
  }
}

TEST(PackedIntegers, FollowSkewOutliersAndTrends) {
  // The entropy of this geometric distribution is 2 bits.
  EXPECT_LT(encode_integers(4096, [](uint64_t i) { return std::countr_zero(mix_bits(i + 1)); }),
            2.7);
  const auto draw_with_outliers = [](uint64_t i) {
    return mix_bits(i) % 100 == 0 ? mix_bits(~i) : 5000 + (mix_bits(~i) % 16);
  };
  EXPECT_LT(encode_integers(4096, draw_with_outliers), 6);
  EXPECT_LT(encode_integers(4096, [](uint64_t i) { return (i << 12) + (mix_bits(i) % 9); }), 14.5);
}

TEST(PackedValues, HaveTheBytesOfTheFormatDocument) {
  const codec::ScratchScope scope;
  ByteColumn column;
  for (const float value : {59.5F, 60.0F, 59.8F}) {
    append_bytes(column.bytes, Bytes{0x11, 5, 0x15});
    append_fixed(column.bytes, value);
    column.finish_value();
  }
  Bytes bytes;
  PackedValues(column, ValueSyntax::kInfoPair).append_values(bytes);
  EXPECT_EQ(bytes, (Bytes{0, 0x0a, 3, 0x11, 5, 0x15, 0x0c, 1, 8, 0, 0x98, 0x25, 3, 0xe8, 0}));
}

}  // namespace
}  // namespace fidelis::packed_sites
