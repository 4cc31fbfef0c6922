#include <gtest/gtest.h>
#include <rapidcheck.h>

#include "codec/simd/dispatch.h"
#include "tests/unit/tile_codec/test_tile.h"

namespace fidelis {
namespace {

using codec::SimdLevel;

/// Each case encodes a tile several times.
constexpr uint32_t kMaxCellCount = 2000;
constexpr std::array kSimdLevels = {SimdLevel::kBaseline, SimdLevel::kAvx2, SimdLevel::kAvx512};

TestTile pick_tile() {
  const auto generate =
      *rc::gen::arbitrary<bool>() ? generate_realistic_tile : generate_irregular_tile;
  const auto seed = *rc::gen::resize(100, rc::gen::arbitrary<uint64_t>());
  const auto sample_count = *rc::gen::element(1U, 2U, 5U, 31U, 32U, 33U, 70U, 130U, 300U);
  return generate(seed, *rc::gen::inRange(1U, kMaxCellCount / sample_count), sample_count);
}

template <typename T>
std::vector<T> pick_subset(std::vector<T> elements) {
  const T kept = *rc::gen::elementOf(elements);
  const uint64_t mask = *rc::gen::oneOf(rc::gen::element<uint64_t>(0, UINT64_MAX),
                                        rc::gen::resize(100, rc::gen::arbitrary<uint64_t>()));
  std::erase_if(elements,
                [&](T element) { return element != kept && (mask >> element % 61 & 1) == 0; });
  return elements;
}

OwnedSelection pick_selection(const CellBlock& cells) {
  const OwnedSelection all = select_all(cells);
  return {pick_subset(all.site_indexes), pick_subset(all.sample_indexes),
          pick_subset(all.field_ids)};
}

TEST(TileCodec, BothLayoutsDecodeAnySelectionToTheInputCells) {
  EXPECT_TRUE(rc::check([] {
    const TestTile tile = pick_tile();
    const EncodedTestTile encoded = encode_test_tile(tile);
    const Buffer position_chunk = transpose_tile(encoded);
    for (const OwnedSelection& selection :
         {select_all(tile.cells), pick_selection(tile.cells), pick_selection(tile.cells)}) {
      const CellBlock expected = select_cells(tile.cells, selection);
      RC_ASSERT(has_same_cells(
          expected, read_cells(encoded.sample_major_chunk, encoded.sample_major, selection)));
      RC_ASSERT(
          has_same_cells(expected, read_cells(position_chunk, encoded.position_major, selection)));
    }
  }));
}

TEST(TileCodec, EachLayoutReencodesTheOtherOnEverySimdLevel) {
  EXPECT_TRUE(rc::check([] {
    const TestTile tile = pick_tile();
    const auto pick_level = [] { limit_simd_level(*rc::gen::elementOf(kSimdLevels)); };
    pick_level();
    const EncodedTestTile encoded = encode_test_tile(tile);
    pick_level();
    const Buffer position_chunk = transpose_tile(encoded);
    RC_ASSERT(compute_digest(position_chunk.get_span()) == encoded.position_major.digest);
    pick_level();
    const Buffer sample_chunk = expect_value(transpose_buffer(position_chunk, encoded.cell_digest));
    RC_ASSERT(compute_digest(sample_chunk.get_span()) == encoded.sample_major.digest);
  }));
}

TEST(TileCodec, OneSampleDecodesToSlotsOnEverySimdLevel) {
  for (const auto generate : {generate_realistic_tile, generate_irregular_tile}) {
    const TestTile tile = generate(3, 4200, 2);
    const EncodedTestTile encoded = encode_test_tile(tile);
    const auto reader = open_reader(encoded.sample_major_chunk, encoded.sample_major);
    EXPECT_TRUE(rc::check([&] {
      limit_simd_level(*rc::gen::elementOf(kSimdLevels));
      OwnedSelection selection = pick_selection(tile.cells);
      selection.sample_indexes.resize(1);
      // Each site of an irregular tile has a format of its own.
      const size_t site_count = std::min<size_t>(selection.site_indexes.size(), 300);
      selection.site_indexes.erase(selection.site_indexes.begin(),
                                   selection.site_indexes.end() - site_count);
      const CellBlock expected = select_cells(tile.cells, selection);
      RC_ASSERT(
          has_same_cells(expected, expect_value(read_sample_slots(
                                       *reader, encoded.sample_major_chunk, selection, expected))));
    }));
  }
}

TEST(TileCodec, SlotOfAnotherShapeIsRefused) {
  const TestTile tile = generate_realistic_tile(4, 50, 1);
  const EncodedTestTile encoded = encode_test_tile(tile);
  const auto reader = open_reader(encoded.sample_major_chunk, encoded.sample_major);
  const OwnedSelection selection = select_all(tile.cells);
  for (size_t column = 0; column < selection.field_ids.size(); ++column) {
    // The first columns have integers, which shuffles write.
    OwnedSelection first_fields = selection;
    first_fields.field_ids.resize(column + 1);
    CellBlock shaped = select_cells(tile.cells, first_fields);
    FieldShape& shape = shaped.columns[column].shapes[20];
    shape = {ValueType::kInt8, shape.value_count + 1};
    EXPECT_TRUE(read_sample_slots(*reader, encoded.sample_major_chunk, first_fields, shaped)
                    .has_code(ErrorCode::kCorruption));
  }
}

// Such tiles also have minimal site columns.
TEST(TileCodec, TileOfSeveralSampleMajorUnitsRoundTripsOnEverySimdLevel) {
  for (const TestTile& tile :
       {generate_realistic_tile(1, 4200, 17), generate_irregular_tile(1, 4200, 3)}) {
    const EncodedTestTile encoded = encode_test_tile(tile);
    ASSERT_LT(open_reader(encoded.sample_major_chunk, encoded.sample_major)->get_unit_site_count(),
              tile.cells.site_count);
    OwnedSelection one_sample = select_all(tile.cells);
    one_sample.sample_indexes = {2};
    for (const SimdLevel level : kSimdLevels) {
      limit_simd_level(level);
      EXPECT_TRUE(has_same_cells(
          tile.cells,
          read_cells(transpose_tile(encoded), encoded.position_major, select_all(tile.cells))));
      EXPECT_TRUE(
          has_same_cells(select_cells(tile.cells, one_sample),
                         read_cells(encoded.sample_major_chunk, encoded.sample_major, one_sample)));
    }
  }
}

}  // namespace
}  // namespace fidelis
