#include <gtest/gtest.h>

#include "codec/tile_encoder.h"

namespace fidelis {
namespace {

TEST(EncodedSegment, EveryFlippedBitFailsTheTile) {
  constexpr uint32_t kSiteCount = 50;
  CellBlock cells{kSiteCount,
                  5,
                  std::vector<uint16_t>(kSiteCount, 2),
                  {{0, std::vector(kSiteCount, FieldShape{ValueType::kInt8, 2})}}};
  cells.allocate_rows();
  size_t allele_index = 0;
  for (uint8_t& allele : cells.storage) allele = ++allele_index % 7 == 0 ? 4 : 2;
  const auto encoder = TileEncoder::create_encoder({{{"GT"}}, {0}}, cells).take_value();
  const Buffer segment = encoder.encode_segment(cells)->load_all().take_value();
  ASSERT_TRUE(encoder.build_tile({ByteSource(segment)}));
  for (size_t bit_index = 0; bit_index < segment.size() * 8; ++bit_index) {
    const Buffer damaged = Buffer::copy_from(segment);
    damaged.data()[bit_index / 8] ^= 1U << (bit_index % 8);
    EXPECT_TRUE(encoder.build_tile({ByteSource(damaged)}).has_code(ErrorCode::kCorruption))
        << "bit_index=" << bit_index;
  }
}

}  // namespace
}  // namespace fidelis
