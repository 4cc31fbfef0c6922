#include <gtest/gtest.h>
#include <rapidcheck.h>

#include <algorithm>
#include <random>

#include "codec/packed_genotypes.h"
#include "codec/simd/dispatch.h"
#include "codec/typed_value.h"
#include "tests/unit/tile_codec/test_tile.h"

namespace fidelis {
namespace {

/// Returns the cells of `row`, which has words, as int32 values. A missing call is haploid.
TypedValue unpack_genotypes(const PackedRow& row, std::vector<int32_t>& storage) {
  constexpr int32_t kReferenceCode = 2;
  std::span<const ListedCode> codes = row.listed_codes;
  const size_t value_count =
      codes.empty() ? 2 : std::max<size_t>(2, take_listed_cell(codes).size());
  storage.assign(value_count * std::reduce(row.word_sample_counts.begin(),
                                           row.word_sample_counts.end(), size_t{0}),
                 kEndOfVectorInt32);
  int32_t* cell = storage.data();
  for (size_t index = 0; index < row.words.size(); ++index) {
    const GenotypeWord& word = row.words[index];
    for (uint32_t sample = 0; sample < row.word_sample_counts[index]; ++sample) {
      const auto get_bit = [=](uint64_t bits) { return static_cast<int32_t>(bits >> sample & 1); };
      cell[0] = kReferenceCode * (get_bit(word.get_called()) + get_bit(word.first_alternates));
      if (get_bit(word.diploid) != 0)
        cell[1] = (kReferenceCode * (1 + get_bit(word.last_alternates))) + get_bit(word.flags);
      cell += value_count;
    }
  }
  for (codes = row.listed_codes; !codes.empty();) {
    const std::span<const ListedCode> values = take_listed_cell(codes);
    std::ranges::transform(values, &storage[values[0].sample_index * value_count],
                           &ListedCode::code);
  }
  return {{ValueType::kInt32, static_cast<uint32_t>(value_count)},
          {reinterpret_cast<const uint8_t*>(storage.data()), storage.size() * sizeof(int32_t)}};
}

using codec::SimdLevel;

/// The kinds of cell that a tile may have, as bits of its seed.
enum CellKind : uint8_t { kMissing, kPhased, kFirstPhased, kHaploid, kAnyBytes, kOtherShapes };

bool has_kind(uint32_t seed, CellKind kind) { return (seed >> kind * 2 & 3) == 0; }

void generate_cell(uint32_t seed, uint32_t allele_count, uint32_t sparsity, std::mt19937& random,
                   MutableByteSpan cell) {
  const auto draw_kind = [&](CellKind kind) { return has_kind(seed, kind) && random() % 8 == 0; };
  const bool is_missing = draw_kind(kMissing);
  for (uint8_t& byte : cell) {
    const uint32_t allele = random() % sparsity == 0 ? random() % allele_count : seed >> 20 & 1;
    byte = (is_missing ? 0 : allele * 2 + 2) + (&byte != cell.data() && (seed >> 21 & 1) != 0);
  }
  if (cell.empty()) return;
  cell.front() ^= draw_kind(kFirstPhased) ? 1 : 0;
  cell.back() ^= draw_kind(kPhased) ? 1 : 0;
  if (cell.size() > 1 && draw_kind(kHaploid)) cell.back() = 0x81;
  if (draw_kind(kAnyBytes)) cell[random() % cell.size()] = random();
}

/// GT with linked rows, and a second field so that GT spans several blocks.
TestTile generate_genotype_tile(uint32_t seed, uint32_t site_count, uint32_t sample_count) {
  std::mt19937 random(seed);
  TestTile tile = generate_realistic_tile(seed, 1, sample_count);
  CellBlock& cells = tile.cells = {site_count, sample_count, {}, {{0}, {2}}};
  for (uint32_t site = 0; site < site_count; ++site) {
    cells.allele_counts.push_back(random() % 8 == 0 ? 1 + random() % 20 : 2);
    const uint32_t ploidy = has_kind(seed, kOtherShapes) && random() % 4 == 0 ? random() % 4 : 2;
    cells.columns[0].shapes.push_back(
        {ploidy == 0 ? ValueType::kAbsent : ValueType::kInt8, ploidy});
    cells.columns[1].shapes.push_back({ValueType::kInt8, 1});
  }
  cells.allocate_rows();
  for (uint32_t site = 0; site < site_count; ++site) {
    const size_t cell_size = cells.columns[0].shapes[site].get_cell_size();
    std::mt19937 row_random(random() % 40);
    const uint32_t sparsity = 1U << row_random() % 8;
    for (uint32_t sample = 0; sample < sample_count; ++sample) {
      generate_cell(seed, cells.allele_counts[site], sparsity, row_random,
                    {cells.columns[0].rows[site] + sample * cell_size, cell_size});
      cells.columns[1].rows[site][sample] = random() % 4;
    }
  }
  return tile;
}

int8_t count_alternates(const TypedValue& cell) {
  std::vector<int32_t> alleles;
  for (size_t index = 0;
       index < cell.shape.value_count && cell.get_integer(index) != kEndOfVectorInt32; ++index) {
    alleles.push_back((cell.get_integer(index) >> 1) - 1);
  }
  if (alleles.empty() || std::ranges::min(alleles) < 0) return kMissingAlternateCount;
  return static_cast<int8_t>(alleles.size() - std::ranges::count(alleles, 0));
}

/// Each row is followed by one byte of 0.
std::vector<int8_t> count_alternates(const CellBlock& cells) {
  std::vector<int8_t> counts;
  for (uint32_t site = 0; site < cells.site_count; ++site) {
    const FieldShape shape = cells.columns[0].shapes[site];
    for (uint32_t sample = 0; sample < cells.sample_count; ++sample) {
      counts.push_back(count_alternates(
          {shape,
           {cells.columns[0].rows[site] + sample * shape.get_cell_size(), shape.get_cell_size()}}));
    }
    counts.push_back(0);
  }
  return counts;
}

std::vector<uint32_t> pick_indexes(uint32_t count) {
  const uint32_t first = std::min(*rc::gen::element(0U, 0U, 3U, 8U, 70U), count - 1);
  const uint32_t step = *rc::gen::element(1U, 1U, 1U, 3U, count);
  std::vector<uint32_t> indexes;
  for (uint32_t index = first; index < count; index += step) indexes.push_back(index);
  return indexes;
}

/// Returns the values of `cell` without what packing omits.
std::vector<int32_t> normalize_call(const TypedValue& cell) {
  std::vector<int32_t> codes;
  for (size_t index = 0; index < cell.shape.value_count; ++index)
    codes.push_back(cell.get_integer(index));
  if (std::ranges::none_of(codes, [](int32_t code) { return code >= 2; })) return {};
  while (codes.back() == kEndOfVectorInt32) codes.pop_back();
  codes[0] &= ~1;
  return codes;
}

/// Checks the packed form of the first column of `expected`, from the tile and from the cells.
void check_packed_genotypes(const TileReader& reader, const TileSelection& selection,
                            const ChunkFragments& fragments, const CellBlock& expected) {
  const uint32_t sample_count = expected.sample_count;
  const size_t word_count = count_genotype_words(sample_count);
  std::vector<GenotypeWord> words(expected.site_count * word_count);
  std::vector<ListedCode> codes;
  RC_ASSERT(reader.decode_packed_genotypes(selection, fragments, {words.data(), word_count, &codes})
                .is_ok());
  GenotypePacker packer;
  auto next_code = codes.begin();
  for (uint32_t site = 0; site < expected.site_count; ++site) {
    const auto get_cell = [](const TypedValue& cells, size_t sample) {
      const size_t cell_size = cells.shape.get_cell_size();
      return TypedValue{cells.shape, cells.data.subspan(sample * cell_size, cell_size)};
    };
    const FieldShape shape = expected.columns[0].shapes[site];
    const TypedValue cells{shape,
                           {expected.columns[0].rows[site], shape.get_cell_size() * sample_count}};
    const PackedRow row = packer.pack_row(cells, sample_count, expected.allele_counts[site]);
    const auto site_words = std::span(words).subspan(site * word_count, word_count);
    if (row.words.empty()) {
      RC_ASSERT(shape.value_count == 0U);
      RC_ASSERT(std::ranges::count(site_words, GenotypeWord()) == std::ssize(site_words));
      continue;
    }
    RC_ASSERT(std::ranges::equal(site_words, row.words));
    for (const ListedCode& code : row.listed_codes) {
      const bool is_equal =
          next_code != codes.end() && *next_code == ListedCode{site, code.sample_index, code.code};
      RC_ASSERT(is_equal);
      ++next_code;
    }
    std::vector<int32_t> storage;
    const TypedValue unpacked = unpack_genotypes(row, storage);
    for (uint32_t sample = 0; sample < sample_count; ++sample)
      RC_ASSERT(normalize_call(get_cell(unpacked, sample)) ==
                normalize_call(get_cell(cells, sample)));
  }
  RC_ASSERT(next_code - codes.begin() == std::ssize(codes));
}

TEST(Genotypes, EveryKindOfCellDecodesAsBcfAndAsAlternateCounts) {
  EXPECT_TRUE(rc::check([] {
    const uint32_t sample_count = *rc::gen::element(1U, 17U, 64U, 150U, 300U);
    const TestTile tile =
        generate_genotype_tile(*rc::gen::resize(100, rc::gen::arbitrary<uint32_t>()),
                               *rc::gen::element(3U, 40U, 140U), sample_count);
    const auto pick_level = [] {
      limit_simd_level(
          *rc::gen::element(SimdLevel::kBaseline, SimdLevel::kAvx2, SimdLevel::kAvx512));
    };
    pick_level();
    const EncodedTestTile encoded = encode_test_tile(tile);
    pick_level();
    for (const auto& [chunk, summary] :
         {std::pair(encoded.sample_major_chunk, encoded.sample_major),
          {transpose_tile(encoded), encoded.position_major}}) {
      OwnedSelection selection{
          pick_indexes(tile.cells.site_count), pick_indexes(sample_count), {0, 2}};
      const CellBlock expected = select_cells(tile.cells, selection);
      RC_ASSERT(has_same_cells(expected, read_cells(chunk, summary, selection)));
      selection.field_ids = {0};
      const size_t row_stride = expected.sample_count + 1;
      std::vector<int8_t> counts(expected.site_count * row_stride);
      RC_ASSERT(open_reader(chunk, summary)
                    ->decode_alternate_counts(selection.get_view(), ChunkFragments(chunk),
                                              counts.data(), row_stride)
                    .is_ok());
      RC_ASSERT(counts == count_alternates(expected));
      check_packed_genotypes(*open_reader(chunk, summary), selection.get_view(),
                             ChunkFragments(chunk), expected);
    }
  }));
}

TEST(Genotypes, EveryKindOfCellOfOneSampleDecodesToSlots) {
  EXPECT_TRUE(rc::check([] {
    const auto seed = *rc::gen::resize(100, rc::gen::arbitrary<uint32_t>());
    const TestTile tile = generate_genotype_tile(seed, *rc::gen::inRange(1U, 300U), 1);
    const EncodedTestTile encoded = encode_test_tile(tile);
    const auto reader = open_reader(encoded.sample_major_chunk, encoded.sample_major);
    RC_ASSERT(has_same_cells(tile.cells,
                             expect_value(read_sample_slots(*reader, encoded.sample_major_chunk,
                                                            select_all(tile.cells), tile.cells))));
  }));
}

TEST(Genotypes, AlternateCountsOfAnAbsentFieldAreMissingAndAnotherFieldIsRefused) {
  const EncodedTestTile encoded = encode_test_tile(generate_genotype_tile(1, 2, 2));
  const auto reader = open_reader(encoded.sample_major_chunk, encoded.sample_major);
  const ChunkFragments fragments(encoded.sample_major_chunk);
  int8_t count = 0;
  const auto decode_count = [&](FieldId field_id) {
    return reader->decode_alternate_counts(OwnedSelection{{1}, {1}, {field_id}}.get_view(),
                                           fragments, &count, 1);
  };
  EXPECT_TRUE(decode_count(2).has_code(ErrorCode::kInvalidArgument));
  ASSERT_TRUE(decode_count(1).is_ok());
  EXPECT_EQ(count, kMissingAlternateCount);
}

}  // namespace
}  // namespace fidelis
