#include <gtest/gtest.h>

#include <algorithm>

#include "base/byte_io.h"
#include "base/thread_pool.h"
#include "codec/chunk/chunk_header.h"
#include "tests/unit/tile_codec/test_tile.h"

namespace fidelis {
namespace {

constexpr FieldId kGenotypeField = 0;
constexpr FieldId kAlleleDepthField = 1;
constexpr FieldId kLikelihoodField = 4;
constexpr FieldId kDosageField = 5;
constexpr FieldId kStringField = 10;

/// Returns the first `count` bytes of a cell.
Bytes get_cell_prefix(const CellBlock& cells, FieldId field_id, uint32_t site, uint32_t sample,
                      size_t count) {
  const FieldColumn& column = cells.columns[field_id];
  const uint8_t* cell = column.rows[site] + sample * column.shapes[site].get_cell_size();
  return {cell, cell + count};
}

TEST(TileEncoder, ParallelBuildGivesTheSameChunks) {
  ThreadPool thread_pool(3);
  const TestTile tile = generate_realistic_tile(1, 3 * codec::kMaxUnitSiteCount + 5, 3);
  const EncodedTile expected = encode_test_tile(tile);
  const EncodedTile actual = encode_test_tile(tile, &thread_pool);
  EXPECT_EQ(actual.sample_major.digest, expected.sample_major.digest);
  EXPECT_EQ(actual.position_major.digest, expected.position_major.digest);
}

TEST(TileEncoder, ErasedTileDoesNotDependOnTheErasedValues) {
  const std::vector<uint32_t> erased_samples = {3, 39};
  // The second size has minimal site columns.
  for (const uint32_t site_count : {300, 2100}) {
    const TestTile tile = generate_realistic_tile(2, site_count, 40);
    const TestTile altered = generate_realistic_tile(2, site_count, 40);
    for (const FieldColumn& column : altered.cells.columns) {
      for (uint32_t site = 0; site < site_count; ++site) {
        const size_t cell_size = column.shapes[site].get_cell_size();
        for (const uint32_t sample : erased_samples)
          std::fill_n(column.rows[site] + sample * cell_size, cell_size, site);
      }
    }
    const auto erase = [&](const EncodedTile& encoded) {
      return expect_value(
          erase_samples(encoded.sample_major_chunk, encoded.cell_digest, erased_samples));
    };
    const EncodedTile original = encode_test_tile(tile);
    const EncodedTile altered_original = encode_test_tile(altered);
    ASSERT_NE(original.cell_digest, altered_original.cell_digest);
    const EncodedTile erased = erase(original);
    const EncodedTile altered_erased = erase(altered_original);
    EXPECT_EQ(erased.sample_major.digest, altered_erased.sample_major.digest);
    EXPECT_EQ(erased.position_major.digest, altered_erased.position_major.digest);
    EXPECT_EQ(erased.cell_digest, altered_erased.cell_digest);
    EXPECT_EQ(compute_digest(transpose_tile(erased).get_span()), erased.position_major.digest);
  }
}

TEST(TileEncoder, ErasureMakesItsSamplesMissingAndKeepsTheOthers) {
  const TestTile tile = generate_realistic_tile(3, 100, 4);
  const EncodedTile original = encode_test_tile(tile);
  const std::vector<uint32_t> erased_samples = {2};
  const EncodedTile erased = expect_value(
      erase_samples(original.sample_major_chunk, original.cell_digest, erased_samples));
  OwnedSelection selection = select_all(tile.cells);
  const CellBlock cells = read_cells(erased.sample_major_chunk, erased.sample_major, selection);
  EXPECT_EQ(get_cell_prefix(cells, kGenotypeField, 0, 2, 2), (Bytes{0, 0}));
  EXPECT_EQ(get_cell_prefix(cells, kAlleleDepthField, 0, 2, 2), (Bytes{0x80, 0x81}));
  EXPECT_EQ(get_cell_prefix(cells, kLikelihoodField, 0, 2, 4), (Bytes{0, 0x80, 1, 0x80}));
  EXPECT_EQ(get_cell_prefix(cells, kDosageField, 0, 2, 4), (Bytes{1, 0, 0x80, 0x7f}));
  EXPECT_EQ(get_cell_prefix(cells, kStringField, 0, 2, 1), Bytes{'.'});
  selection.sample_indexes = {0, 1, 3};
  EXPECT_TRUE(has_same_cells(select_cells(tile.cells, selection), select_cells(cells, selection)));
}

TEST(TileEncoder, WrongCellDigestOrSampleIsRefused) {
  const EncodedTile encoded = encode_test_tile(generate_realistic_tile(4, 20, 4));
  const std::vector<uint32_t> samples = {3, 4};
  EXPECT_TRUE(
      transpose_chunk(encoded.sample_major_chunk, Digest()).has_code(ErrorCode::kCorruption));
  EXPECT_TRUE(
      erase_samples(encoded.sample_major_chunk, Digest(), {}).has_code(ErrorCode::kCorruption));
  EXPECT_TRUE(erase_samples(encoded.sample_major_chunk, encoded.cell_digest, samples)
                  .has_code(ErrorCode::kInvalidArgument));
}

TEST(TileEncoder, ChunksAndCellDigestDoNotDependOnTheBlockSize) {
  TestTile tile = generate_realistic_tile(5, 500, 9);
  const EncodedTile expected = encode_test_tile(tile);
  tile.schema.block_site_count = 37;
  const EncodedTile actual = encode_test_tile(tile);
  EXPECT_EQ(actual.cell_digest, expected.cell_digest);
  EXPECT_EQ(actual.sample_major.digest, expected.sample_major.digest);
}

TEST(TileEncoder, BlockOfASampleRangeEqualsThatOfACopy) {
  const TestTile tile = generate_irregular_tile(6, 50, 9);
  OwnedSelection selection = select_all(tile.cells);
  selection.sample_indexes = {4, 5, 6};
  const Buffer expected =
      expect_value(encode_tile_block(tile.schema, select_cells(tile.cells, selection), 0, 3));
  EXPECT_TRUE(
      std::ranges::equal(expect_value(encode_tile_block(tile.schema, tile.cells, 4, 3)), expected));
  EXPECT_TRUE(
      encode_tile_block(tile.schema, tile.cells, 7, 3).has_code(ErrorCode::kInvalidArgument));
}

TEST(TileEncoder, DamagedBlockIsRefusedOrChangesNothing) {
  const TestTile tile = generate_realistic_tile(7, 40, 8);
  const Buffer block = expect_value(encode_tile_block(tile.schema, tile.cells, 0, 8));
  const Digest expected = expect_value(build_tile(tile.schema, {&block, 1})).sample_major.digest;
  size_t refused_count = 0;
  for (size_t offset = 0; offset < block.size(); offset += 23) {
    const Buffer damaged = Buffer::copy_from(block.get_span());
    damaged.data()[offset] ^= 0x10;
    const Result<EncodedTile> result = build_tile(tile.schema, {&damaged, 1});
    refused_count += !result.is_ok();
    if (result.is_ok()) EXPECT_EQ(result->sample_major.digest, expected) << "offset=" << offset;
  }
  EXPECT_GT(refused_count, 0);
}

TEST(TileEncoder, PositionMajorChunkHoldsOnlyItsFields) {
  TestTile tile = generate_realistic_tile(8, 600, 40);
  const uint64_t full_size = encode_test_tile(tile).position_major.size_bytes;
  // PL predicts from GT and AD where they are present.
  for (const std::vector<FieldId>& field_ids :
       {std::vector{kGenotypeField}, {kLikelihoodField}, {}}) {
    for (size_t id = 0; id < tile.schema.fields.size(); ++id) {
      tile.schema.fields[id].is_position_major = std::ranges::count(field_ids, id) != 0;
    }
    const EncodedTile encoded = encode_test_tile(tile);
    const Buffer chunk = transpose_tile(encoded);
    EXPECT_EQ(compute_digest(chunk.get_span()), encoded.position_major.digest);
    EXPECT_LT(chunk.size(), full_size);
    OwnedSelection selection = select_all(tile.cells);
    selection.field_ids = field_ids;
    EXPECT_TRUE(has_same_cells(select_cells(tile.cells, selection),
                               read_cells(chunk, encoded.position_major, selection)));
    EXPECT_TRUE(
        transpose_chunk(chunk, encoded.cell_digest).has_code(ErrorCode::kFailedPrecondition));
  }
}

TEST(TileEncoder, TileWithoutFieldsKeepsItsAlleleCounts) {
  TestTile tile = generate_realistic_tile(9, 30, 1);
  tile.cells.columns.clear();
  const EncodedTile encoded = encode_test_tile(tile);
  const Buffer position_chunk = transpose_tile(encoded);
  EXPECT_TRUE(has_same_cells(
      tile.cells, read_cells(position_chunk, encoded.position_major, select_all(tile.cells))));
  EXPECT_TRUE(std::ranges::equal(expect_value(transpose_chunk(position_chunk, encoded.cell_digest)),
                                 encoded.sample_major_chunk));
}

TEST(TileEncoder, PredictionShrinksNamedFields) {
  TestTile tile = generate_realistic_tile(10, 1000, 64);
  tile.cells.columns.resize(kStringField);
  const EncodedTile predicted = encode_test_tile(tile);
  for (FieldSpec& field : std::span(tile.schema.fields).subspan(1)) field.name += "_UNKNOWN";
  const EncodedTile generic = encode_test_tile(tile);
  EXPECT_EQ(generic.cell_digest, predicted.cell_digest);
  EXPECT_LT(predicted.position_major.size_bytes * 2, generic.position_major.size_bytes);
}

}  // namespace
}  // namespace fidelis
