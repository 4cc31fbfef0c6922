// Stored chunks must decode, and be rebuilt byte for byte, by every later version. So these files
// never change; a new format version adds its own.
#include <gtest/gtest.h>

#include <algorithm>
#include <filesystem>
#include <fstream>

#include "base/files.h"
#include "codec/chunk/chunk_index.h"
#include "codec/simd/dispatch.h"
#include "tests/unit/tile_codec/test_tile.h"

namespace fidelis {
namespace {

using codec::SimdLevel;

struct GoldenTile {
  std::string name;
  TestTile (*generate)(uint64_t, uint32_t, uint32_t);
  uint32_t site_count;
  uint32_t sample_count;
  size_t field_count;
};

class GoldenChunk : public testing::TestWithParam<GoldenTile> {
 protected:
  GoldenChunk() : tile_(GetParam().generate(1, GetParam().site_count, GetParam().sample_count)) {
    tile_.cells.columns.resize(GetParam().field_count);
  }

  static std::filesystem::path get_path(std::string_view layout) {
    return fmt::format("{}/tests/unit/tile_codec/format-1/{}.{}", FIDELIS_SOURCE_DIRECTORY,
                       GetParam().name, layout);
  }
  static Buffer read_chunk(std::string_view layout) {
    return Buffer::copy_from(view_as_bytes(expect_value(read_file(get_path(layout)))));
  }

  TestTile tile_;
};

TEST_P(GoldenChunk, DecodesAndIsRebuiltOnEverySimdLevel) {
  const Buffer sample_chunk = read_chunk("sample-major");
  const Buffer position_chunk = read_chunk("position-major");
  const Buffer second_format_chunk = read_chunk("position-major-2");
  const Digest cell_digest =
      Digest::parse_bytes(view_as_text(read_chunk("cell-digest").get_span()));
  for (const SimdLevel level : {SimdLevel::kBaseline, SimdLevel::kAvx2, SimdLevel::kAvx512}) {
    limit_simd_level(level);
    for (const Buffer& chunk : {sample_chunk, position_chunk, second_format_chunk}) {
      const ChunkSummary summary{
          chunk.size(),
          static_cast<uint32_t>(codec::ChunkIndex::get_index_size(ByteSource(chunk)))};
      EXPECT_TRUE(has_same_cells(tile_.cells, read_cells(chunk, summary, select_all(tile_.cells))));
    }
    EXPECT_TRUE(std::ranges::equal(expect_value(transpose_buffer(sample_chunk, cell_digest)),
                                   second_format_chunk));
    EXPECT_EQ(expect_value(transpose_chunk(ByteSource(sample_chunk), cell_digest, store_in_memory,
                                           /*position_major_format=*/1))
                  .summary.digest,
              compute_digest(position_chunk.get_span()));
    for (const Buffer& chunk : {position_chunk, second_format_chunk}) {
      EXPECT_TRUE(
          std::ranges::equal(expect_value(transpose_buffer(chunk, cell_digest)), sample_chunk));
    }
  }
  EXPECT_TRUE(std::ranges::equal(encode_test_tile(tile_).sample_major_chunk, sample_chunk));
}

// Run with --gtest_also_run_disabled_tests, and only for the files of a new format version.
TEST_P(GoldenChunk, DISABLED_WritesTheFiles) {
  const EncodedTestTile encoded = encode_test_tile(tile_);
  const auto write_chunk = [](std::string_view layout, ByteSpan bytes) {
    ASSERT_TRUE(std::ofstream(get_path(layout), std::ios::binary) << view_as_text(bytes));
  };
  write_chunk("sample-major", encoded.sample_major_chunk.get_span());
  write_chunk("position-major-2", transpose_tile(encoded).get_span());
  write_chunk("cell-digest", encoded.cell_digest.bytes);
}

INSTANTIATE_TEST_SUITE_P(
    Format1, GoldenChunk,
    testing::Values(GoldenTile{"tiny", generate_realistic_tile, 2, 3, 1},
                    GoldenTile{"short", generate_realistic_tile, 140, 70, 13},
                    GoldenTile{"wide", generate_realistic_tile, 70, 300, 7},
                    GoldenTile{"long", generate_realistic_tile, 4200, 3, 13},
                    GoldenTile{"genotypes", generate_realistic_tile, 2400, 130, 1},
                    GoldenTile{"irregular", generate_irregular_tile, 40, 20, 13}),
    [](const auto& case_info) { return case_info.param.name; });

// These are encoded in strips of rows, and are too large to keep as files.
TEST(GoldenDigest, LongSampleMajorChunksKeepTheirBytes) {
  const auto get_digest = [](const TestTile& tile) {
    const TileEncoder encoder =
        expect_value(TileEncoder::create_encoder(complete_schema(tile), tile.cells));
    const ByteSource segment = expect_value(encoder.encode_segment(tile.cells));
    return expect_value(encoder.build_tile({segment})).sample_major.digest.format_hex();
  };
  const TestTile tile = generate_realistic_tile(1, 2100, 66);
  EXPECT_EQ(get_digest(tile), "56a30cf5563d7f26305805727b84840b");
  // The first statistics omits the row of this largest GQ, so the block is encoded again.
  constexpr size_t kQualityColumn = 3;
  tile.cells.columns[kQualityColumn].rows[2000][5] = 120;
  EXPECT_EQ(get_digest(tile), "cc9591ef55cb3e25ce762edf59fd163b");
  EXPECT_EQ(get_digest(generate_irregular_tile(1, 2100, 9)), "94159f32460be38d432ecd6e03259cc2");
}

}  // namespace
}  // namespace fidelis
