#include <gtest/gtest.h>

#include <algorithm>
#include <random>

#include "codec/chunk/chunk_index.h"
#include "tests/unit/tile_codec/test_tile.h"

namespace fidelis {
namespace {

struct TestChunk {
  Buffer bytes;
  ChunkSummary summary;
};

std::vector<TestChunk> encode_both_layouts(const TestTile& tile) {
  const EncodedTestTile encoded = encode_test_tile(tile);
  return {{encoded.sample_major_chunk, encoded.sample_major},
          {transpose_tile(encoded), encoded.position_major}};
}

uint64_t sum_sizes(const std::vector<ByteRange>& ranges) {
  uint64_t size_bytes = 0;
  for (const ByteRange& range : ranges) size_bytes += range.size;
  return size_bytes;
}

Result<CellBlock> decode_chunk(const Buffer& chunk, uint32_t index_size,
                               const OwnedSelection& selection) {
  const auto reader = FIDELIS_TRY(TileReader::open_index(chunk.get_slice(0, index_size)));
  FIDELIS_TRY(reader->plan_ranges(selection.get_view()));
  return reader->decode_block(selection.get_view(), ChunkFragments(chunk));
}

TEST(TileReader, DecodingTouchesOnlyTheSelectedCellsOfTheOutput) {
  const TestTile tile = generate_realistic_tile(1, 300, 70);
  for (const TestChunk& chunk : encode_both_layouts(tile)) {
    for (const std::vector<uint32_t>& samples :
         {std::vector<uint32_t>{5}, {5, 9}, select_all(tile.cells).sample_indexes}) {
      OwnedSelection selection = select_all(tile.cells);
      selection.sample_indexes = samples;
      // The output has one more site and two more samples than the selection.
      OwnedSelection frame = selection;
      frame.site_indexes.insert(frame.site_indexes.begin(), 7);
      frame.sample_indexes.insert(frame.sample_indexes.begin(), 1);
      frame.sample_indexes.push_back(2);
      OwnedSelection wrong_frame = frame;
      std::fill(wrong_frame.sample_indexes.begin() + 1, wrong_frame.sample_indexes.end() - 1, 0);
      const CellBlock expected = select_cells(tile.cells, frame);
      const CellBlock output = select_cells(tile.cells, wrong_frame);
      for (size_t column = 0; column < output.columns.size(); ++column) {
        std::copy(expected.columns[column].rows[0], expected.columns[column].rows[1],
                  output.columns[column].rows[0]);
      }
      ASSERT_TRUE(
          open_reader(chunk.bytes, chunk.summary)
              ->decode_cells(selection.get_view(), ChunkFragments(chunk.bytes), output, 1, 1)
              .is_ok());
      EXPECT_TRUE(has_same_cells(expected, output));
    }
  }
}

TEST(TileReader, ScansReadLittleBesidesTheirCells) {
  TestTile tile = generate_realistic_tile(2, 9000, 16);
  tile.cells.columns.resize(5);
  const std::vector<TestChunk> chunks = encode_both_layouts(tile);
  const auto plan = [&](size_t chunk, const OwnedSelection& selection) {
    return expect_value(
        open_reader(chunks[chunk].bytes, chunks[chunk].summary)->plan_ranges(selection.get_view()));
  };
  OwnedSelection one_sample = select_all(tile.cells);
  one_sample.sample_indexes = {9};
  ASSERT_EQ(plan(0, one_sample).size(), 1);
  EXPECT_LT(sum_sizes(plan(0, one_sample)), chunks[0].bytes.size() / 14);
  OwnedSelection genotypes = select_all(tile.cells);
  genotypes.field_ids = {0};
  OwnedSelection one_site = select_all(tile.cells);
  one_site.site_indexes = {5000};
  for (const size_t chunk : {0, 1}) {
    EXPECT_LT(sum_sizes(plan(chunk, genotypes)), chunks[chunk].bytes.size() / 5);
    EXPECT_LT(chunks[chunk].summary.index_size_bytes, 8192);
  }
  // GT, and the fields that predict each other.
  one_sample.site_indexes = one_site.site_indexes;
  EXPECT_LE(plan(0, one_sample).size(), 2);
  EXPECT_LT(sum_sizes(plan(1, one_site)), chunks[1].bytes.size() / 4);
}

TEST(TileReader, InvalidSelectionOrOutputIsRefused) {
  const TestTile tile = generate_realistic_tile(3, 20, 4);
  for (const TestChunk& chunk : encode_both_layouts(tile)) {
    const auto reader = open_reader(chunk.bytes, chunk.summary);
    for (const OwnedSelection& selection :
         {OwnedSelection{{20}, {0}, {0}}, {{0}, {4}, {0}}, {{3, 3}, {0}, {0}}}) {
      EXPECT_TRUE(reader->plan_ranges(selection.get_view()).has_code(ErrorCode::kInvalidArgument));
    }
    const OwnedSelection selection{{5, 6}, {1}, {4}};
    CellBlock output = select_cells(tile.cells, selection);
    EXPECT_TRUE(reader->decode_cells(selection.get_view(), {}, output, 0, 0)
                    .has_code(ErrorCode::kCorruption));
    --output.columns[0].shapes[1].value_count;
    EXPECT_TRUE(
        reader->decode_cells(selection.get_view(), ChunkFragments(chunk.bytes), output, 0, 0)
            .has_code(ErrorCode::kCorruption));
    const OwnedSelection unknown_field{{5}, {1}, {99}};
    EXPECT_EQ(read_cells(chunk.bytes, chunk.summary, unknown_field).columns[0].shapes[0],
              FieldShape());
  }
}

TEST(TileReader, LaterFormatVersionIsUnsupported) {
  for (const TestChunk& chunk : encode_both_layouts(generate_realistic_tile(4, 5, 2))) {
    const Buffer index = chunk.bytes.get_slice(0, chunk.summary.index_size_bytes);
    // The checksum tells the supported versions apart.
    index.data()[4] ^= 3;
    EXPECT_TRUE(TileReader::open_index(index).has_code(ErrorCode::kCorruption));
    index.data()[4] = kLatestPositionMajorFormat + 1;
    EXPECT_TRUE(TileReader::open_index(index).has_code(ErrorCode::kUnsupported));
  }
}

TEST(TileReader, EveryFlippedByteOfASampleMajorChunkIsDetected) {
  const TestTile tile = generate_realistic_tile(5, 30, 3);
  const TestChunk chunk = encode_both_layouts(tile)[0];
  for (uint8_t& byte : chunk.bytes) {
    byte ^= 0x04;
    EXPECT_FALSE(
        decode_chunk(chunk.bytes, chunk.summary.index_size_bytes, select_all(tile.cells)).is_ok())
        << "offset=" << &byte - chunk.bytes.data();
    byte ^= 0x04;
  }
}

// Position-major records have no checksum of their own, so the damage reaches the decoders.
TEST(TileReader, CorruptChunkUnderAValidIndexChecksumNeverCrashes) {
  std::mt19937 random(6);
  size_t error_count = 0;
  for (const auto generate : {generate_realistic_tile, generate_irregular_tile}) {
    for (const uint32_t sample_count : {1, 20}) {
      const TestTile tile = generate(6, 60, sample_count);
      const TestChunk chunk = encode_both_layouts(tile)[1];
      for (int round = 0; round < 1000; ++round) {
        const size_t size = round % 10 == 0 ? std::max<size_t>(random() % chunk.bytes.size(),
                                                               chunk.summary.index_size_bytes)
                                            : chunk.bytes.size();
        const Buffer damaged = Buffer::copy_from(chunk.bytes.get_span().first(size));
        damaged.data()[random() % size] ^= 1U << random() % 8;
        codec::ChunkIndex::seal_index(damaged.get_span().first(chunk.summary.index_size_bytes));
        error_count +=
            !decode_chunk(damaged, chunk.summary.index_size_bytes, select_all(tile.cells)).is_ok();
      }
    }
  }
  EXPECT_GT(error_count, 1000);
}

}  // namespace
}  // namespace fidelis
