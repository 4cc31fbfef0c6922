#include <gtest/gtest.h>

#include <algorithm>

#include "base/byte_io.h"
#include "base/thread_pool.h"
#include "codec/chunk/chunk_index.h"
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
  const EncodedTestTile expected = encode_test_tile(tile);
  const EncodedTestTile actual = encode_test_tile(tile, &thread_pool);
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
    const auto erase = [&](const EncodedTestTile& encoded) {
      return EncodedTestTile(expect_value(erase_samples(ByteSource(encoded.sample_major_chunk),
                                                        encoded.cell_digest, erased_samples)));
    };
    const EncodedTestTile original = encode_test_tile(tile);
    const EncodedTestTile altered_original = encode_test_tile(altered);
    ASSERT_NE(original.cell_digest, altered_original.cell_digest);
    const EncodedTestTile erased = erase(original);
    const EncodedTestTile altered_erased = erase(altered_original);
    EXPECT_EQ(erased.sample_major.digest, altered_erased.sample_major.digest);
    EXPECT_EQ(erased.cell_digest, altered_erased.cell_digest);
    EXPECT_TRUE(std::ranges::equal(transpose_tile(erased), transpose_tile(altered_erased)));
  }
}

TEST(TileEncoder, ErasureMakesItsSamplesMissingAndKeepsTheOthers) {
  const TestTile tile = generate_realistic_tile(3, 100, 4);
  const EncodedTestTile original = encode_test_tile(tile);
  const std::vector<uint32_t> erased_samples = {2};
  const EncodedTestTile erased(expect_value(erase_samples(ByteSource(original.sample_major_chunk),
                                                          original.cell_digest, erased_samples)));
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
  const EncodedTestTile encoded = encode_test_tile(generate_realistic_tile(4, 20, 4));
  const std::vector<uint32_t> samples = {3, 4};
  EXPECT_TRUE(
      transpose_buffer(encoded.sample_major_chunk, Digest()).has_code(ErrorCode::kCorruption));
  EXPECT_TRUE(erase_samples(ByteSource(encoded.sample_major_chunk), Digest(), {})
                  .has_code(ErrorCode::kCorruption));
  EXPECT_TRUE(erase_samples(ByteSource(encoded.sample_major_chunk), encoded.cell_digest, samples)
                  .has_code(ErrorCode::kInvalidArgument));
}

TEST(TileEncoder, SegmentOfASampleRangeEqualsThatOfACopy) {
  for (const TestTile& tile :
       {generate_irregular_tile(6, 50, 9), generate_realistic_tile(6, 2100, 9)}) {
    OwnedSelection selection = select_all(tile.cells);
    selection.sample_indexes = {4, 5, 6};
    const auto encode = [&](const CellBlock& cells) {
      return expect_value(
          expect_value(expect_value(TileEncoder::create_encoder(complete_schema(tile), cells))
                           .encode_segment(cells))
              .load_all());
    };
    EXPECT_TRUE(std::ranges::equal(encode(slice_samples(tile.cells, 4, 3)),
                                   encode(select_cells(tile.cells, selection))));
  }
}

TEST(TileEncoder, SegmentThatDoesNotFitItsTileIsRefused) {
  const TestTile tile = generate_realistic_tile(5, 20, 4);
  CellBlock genotypes = tile.cells;
  genotypes.columns.resize(1);
  const TileEncoder encoder =
      expect_value(TileEncoder::create_encoder({tile.schema.fields, {kGenotypeField}}, genotypes));
  EXPECT_TRUE(encoder.encode_segment(tile.cells).has_code(ErrorCode::kInvalidArgument));
  EXPECT_TRUE(
      encoder.encode_segment(slice_samples(genotypes, 0, 3)).has_code(ErrorCode::kInvalidArgument));
  const ByteSource short_segment(expect_value(encoder.encode_segment(genotypes)));
  EXPECT_TRUE(encoder.build_tile({short_segment, short_segment}).has_code(ErrorCode::kCorruption));
}

TEST(TileEncoder, DamagedSegmentIsRefusedOrChangesNoCell) {
  const TestTile tile = generate_realistic_tile(7, 40, 8);
  const TileEncoder encoder =
      expect_value(TileEncoder::create_encoder(complete_schema(tile), tile.cells));
  const Buffer segment = expect_value(expect_value(encoder.encode_segment(tile.cells)).load_all());
  size_t refused_count = 0;
  for (size_t offset = 0; offset < segment.size(); offset += 23) {
    const Buffer damaged = Buffer::copy_from(segment.get_span());
    damaged.data()[offset] ^= 0x10;
    const Result<EncodedTile> result = encoder.build_tile({ByteSource(damaged)});
    refused_count += !result.is_ok();
    if (!result.is_ok()) continue;
    EXPECT_TRUE(
        has_same_cells(tile.cells, read_cells(*result->sample_major_chunk.load_all(),
                                              result->sample_major, select_all(tile.cells))))
        << "offset=" << offset;
  }
  EXPECT_GT(refused_count, 0);
}

TEST(TileEncoder, TileIsRefittedOnlyWhenItsFirstSegmentIsAtypical) {
  TestTile tile = generate_realistic_tile(11, 2048, 16);
  OwnedSelection repetitions = select_all(tile.cells);
  repetitions.field_ids = {kGenotypeField, kAlleleDepthField};
  for (uint32_t site = tile.cells.site_count; site < 3 * kSegmentSiteCount; ++site)
    repetitions.site_indexes.push_back(site % tile.cells.site_count);
  tile.cells = select_cells(tile.cells, repetitions);
  const auto get_fit_site_count = [](const EncodedTestTile& encoded) {
    return expect_value(codec::ChunkIndex::load_index(ByteSource(encoded.sample_major_chunk)))
        .get_header()
        .fit_site_count;
  };
  EXPECT_EQ(get_fit_site_count(encode_test_tile(tile)), kSegmentSiteCount);

  const FieldColumn& depths = tile.cells.columns[kAlleleDepthField];
  for (uint32_t site = 0; site < kSegmentSiteCount; ++site)
    std::fill_n(depths.rows[site], depths.shapes[site].get_cell_size() * tile.cells.sample_count,
                0);
  const EncodedTestTile refitted = encode_test_tile(tile);
  EXPECT_EQ(get_fit_site_count(refitted), tile.cells.site_count);
  EXPECT_TRUE(std::ranges::equal(
      expect_value(transpose_buffer(transpose_tile(refitted), refitted.cell_digest)),
      refitted.sample_major_chunk));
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
    const EncodedTestTile encoded = encode_test_tile(tile);
    const Buffer chunk = transpose_tile(encoded);
    EXPECT_GT(encoded.estimated_position_major_bytes, 0);
    EXPECT_LT(encoded.estimated_position_major_bytes, full_size);
    EXPECT_LT(chunk.size(), full_size);
    OwnedSelection selection = select_all(tile.cells);
    selection.field_ids = field_ids;
    EXPECT_TRUE(has_same_cells(select_cells(tile.cells, selection),
                               read_cells(chunk, encoded.position_major, selection)));
    EXPECT_TRUE(
        transpose_buffer(chunk, encoded.cell_digest).has_code(ErrorCode::kFailedPrecondition));
  }
}

TEST(TileEncoder, TileWithoutFieldsKeepsItsAlleleCounts) {
  TestTile tile = generate_realistic_tile(9, 30, 1);
  tile.cells.columns.clear();
  const EncodedTestTile encoded = encode_test_tile(tile);
  const Buffer position_chunk = transpose_tile(encoded);
  EXPECT_TRUE(has_same_cells(
      tile.cells, read_cells(position_chunk, encoded.position_major, select_all(tile.cells))));
  EXPECT_TRUE(
      std::ranges::equal(expect_value(transpose_buffer(position_chunk, encoded.cell_digest)),
                         encoded.sample_major_chunk));
}

TEST(TileEncoder, PredictionShrinksNamedFields) {
  TestTile tile = generate_realistic_tile(10, 1000, 64);
  tile.cells.columns.resize(kStringField);
  const EncodedTestTile predicted = encode_test_tile(tile);
  for (FieldSpec& field : std::span(tile.schema.fields).subspan(1)) field.name += "_UNKNOWN";
  const EncodedTestTile generic = encode_test_tile(tile);
  EXPECT_EQ(generic.cell_digest, predicted.cell_digest);
  EXPECT_LT(predicted.position_major.size_bytes * 2, generic.position_major.size_bytes);
}

}  // namespace
}  // namespace fidelis
