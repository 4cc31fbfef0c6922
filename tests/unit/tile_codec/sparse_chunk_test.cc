#include <fstream>

#include "base/files.h"
#include "codec/simd/dispatch.h"
#include "codec/sparse/carrier_section.h"
#include "matrix/field_cells.h"
#include "matrix/genotype_code.h"
#include "tests/unit/tile_codec/sparse_test_batch.h"

namespace fidelis {
namespace {

constexpr FieldId kGenotypeId = 0;

Digest compute_buffer_digest(const Buffer& bytes) { return compute_digest(bytes.get_span()); }

bool has_carrier_section(const Buffer& chunk) {
  return expect_value(SparseIndex::open_index(chunk))
             ->find_section(SparseSectionKind::kCarriers, kCarrierSectionVersion) != nullptr;
}

std::vector<uint32_t> list_expected_carriers(const CellBlock& cells, uint32_t site,
                                             AlleleMask alleles) {
  const FieldCells genotypes = find_field_cells(cells, site, kGenotypeId);
  std::vector<uint32_t> carriers;
  for (uint32_t sample = 0; sample < cells.sample_count && genotypes.has_integers(); ++sample) {
    bool is_carrier = false;
    for (size_t index = 0; index < genotypes.shape.value_count; ++index) {
      const int32_t allele = decode_allele(genotypes.get_cell(sample).get_integer(index));
      is_carrier |= allele > 0 && allele < cells.allele_counts[site] &&
                    (make_allele_mask(allele) & alleles) != 0;
    }
    if (is_carrier) carriers.push_back(sample);
  }
  return carriers;
}

/// Passes the carriers of each of `site_indexes` to `visit`.
Status visit_carriers(const Buffer& chunk, std::span<const uint32_t> site_indexes,
                      std::span<const FieldId> field_ids, const auto& visit) {
  const auto index = FIDELIS_TRY(SparseIndex::open_index(chunk));
  const SparseSection& section =
      *index->find_section(SparseSectionKind::kCarriers, kCarrierSectionVersion);
  const auto header = FIDELIS_TRY(CarrierHeader::parse_header(section, index->get_geometry()));
  const ChunkFragments fragments(chunk);
  CarrierReader reader(header, section, field_ids,
                       [&](const SparsePage& page) { return open_sparse_page(page, fragments); });
  for (const uint32_t site : site_indexes) visit(site, FIDELIS_TRY(reader.find_carriers(site)));
  return {};
}

/// The chunk omits the alleles with more than `max_carrier_count` carriers.
void expect_carriers(const Buffer& chunk, const CellBlock& cells, const OwnedSelection& selection,
                     size_t max_carrier_count = SIZE_MAX) {
  const auto check_site = [&](uint32_t site, const SiteCarriers* carriers) {
    AlleleMask omitted_alleles = 0;
    for (AlleleMask allele = 1; allele < 256 && max_carrier_count != SIZE_MAX; allele *= 2) {
      if (list_expected_carriers(cells, site, allele).size() > max_carrier_count)
        omitted_alleles |= allele;
    }
    const std::vector<uint32_t> expected = list_expected_carriers(cells, site, ~omitted_alleles);
    ASSERT_EQ(carriers == nullptr, expected.empty() && omitted_alleles == 0) << "site=" << site;
    if (carriers == nullptr) return;
    ASSERT_EQ(carriers->omitted_alleles, omitted_alleles) << "site=" << site;
    ASSERT_TRUE(std::ranges::equal(carriers->sample_indexes, expected)) << "site=" << site;
    if (expected.empty()) return;
    ASSERT_TRUE(has_same_cells(select_cells(cells, {{site}, expected, selection.field_ids}),
                               carriers->cells));
  };
  ASSERT_TRUE(has_carrier_section(chunk));
  EXPECT_TRUE(
      visit_carriers(chunk, selection.site_indexes, selection.field_ids, check_site).is_ok());
}

TEST(CarrierSection, HasAllFieldsOfEachCarrierInAnyOrderOfSites) {
  const SparseTestBatch batch(generate_realistic_tile(1, 700, 150), 64);
  const Buffer chunk = SparseTestBatch::merge_parts(batch.encode_parts());
  OwnedSelection selection = select_all(batch.whole.cells);
  expect_carriers(chunk, batch.whole.cells, selection);
  std::ranges::reverse(selection.site_indexes);
  for (const FieldId field_id : select_all(batch.whole.cells).field_ids) {
    selection.field_ids = {field_id};
    expect_carriers(chunk, batch.whole.cells, selection);
  }
}

TEST(CarrierSection, SpansSegments) {
  const SparseTestBatch batch(generate_realistic_tile(2, kSegmentSiteCount + 50, 9), 5);
  expect_carriers(SparseTestBatch::merge_parts(batch.encode_parts()), batch.whole.cells,
                  select_all(batch.whole.cells));
}

TEST(CarrierSection, KeepsIrregularCells) {
  for (uint64_t seed = 0; seed < 12; ++seed) {
    SCOPED_TRACE(seed);
    const SparseTestBatch batch(generate_irregular_tile(seed, 40, 20 + (5 * seed)), 33);
    expect_carriers(SparseTestBatch::merge_parts(batch.encode_parts()), batch.whole.cells,
                    select_all(batch.whole.cells));
  }
}

TEST(CarrierSection, OmitsCommonCarriersUnlessMuchSmallerThanTheTiles) {
  SparseTestBatch batch(generate_realistic_tile(3, 300, 128), 64);
  const size_t chunk_bytes = SparseTestBatch::merge_parts(batch.encode_parts()).size();
  const OwnedSelection all = select_all(batch.whole.cells);
  // The parts omit them at a factor of 6, and the merge at 12.
  for (const uint32_t size_factor : {6, 12, 20}) {
    batch.declared_tile_bytes = size_factor * chunk_bytes / batch.tiles.size();
    const Buffer chunk = SparseTestBatch::merge_parts(batch.encode_parts());
    expect_carriers(chunk, batch.whole.cells, all, size_factor < 16 ? 4 + (128 / 25) : SIZE_MAX);
  }
}

TEST(CarrierSection, IsOmittedIfItsRareCarriersAreTooLarge) {
  SparseTestBatch batch(generate_realistic_tile(3, 1500, 16), 16);
  batch.declared_tile_bytes = 0;
  EXPECT_FALSE(has_carrier_section(SparseTestBatch::merge_parts(batch.encode_parts())));
}

/// Stored chunks of version 1, which are also the fuzzer's seeds.
std::vector<std::pair<std::string, TestTile>> list_golden_tiles() {
  const std::string directory = FIDELIS_SOURCE_DIRECTORY "/tests/fuzz/corpus/sparse_chunk/";
  return {{directory + "realistic", generate_realistic_tile(1, 24, 60)},
          {directory + "irregular", generate_irregular_tile(2, 10, 12)}};
}

TEST(CarrierSection, DecodesStoredChunksOfVersion1) {
  for (const auto& [path, tile] : list_golden_tiles()) {
    expect_carriers(Buffer::copy_from(view_as_bytes(expect_value(read_file(path)))), tile.cells,
                    select_all(tile.cells));
  }
}

// Run with --gtest_also_run_disabled_tests, and only for the files of a new version.
TEST(CarrierSection, DISABLED_WritesTheStoredChunks) {
  for (const auto& [path, tile] : list_golden_tiles()) {
    const Buffer chunk = SparseTestBatch::merge_parts(SparseTestBatch(tile, 32).encode_parts());
    ASSERT_TRUE(std::ofstream(path, std::ios::binary) << view_as_text(chunk.get_span()));
  }
}

TEST(SparseChunk, OfGenotypesAloneHasNoSection) {
  TestTile tile = generate_realistic_tile(4, 50, 20);
  tile.cells.columns.resize(1);
  const Buffer chunk = SparseTestBatch::merge_parts(SparseTestBatch(tile, 10).encode_parts());
  EXPECT_TRUE(expect_value(SparseIndex::open_index(chunk))->get_sections().empty());
}

TEST(SparseChunk, DoesNotDependOnLayoutSimdLevelOrMergeOrder) {
  const SparseTestBatch batch(generate_realistic_tile(5, 200, 150), 64);
  const std::vector<ByteSource> parts = batch.encode_parts();
  const Digest expected = compute_buffer_digest(SparseTestBatch::merge_parts(parts));
  const ByteSource first_two(SparseTestBatch::merge_parts(std::span(parts).first(2)));
  EXPECT_EQ(compute_buffer_digest(SparseTestBatch::merge_parts({{first_two, parts[2]}})), expected);
  for (const auto level :
       {codec::SimdLevel::kBaseline, codec::SimdLevel::kAvx2, codec::SimdLevel::kAvx512}) {
    codec::limit_simd_level(level);
    const Buffer chunk = SparseTestBatch::merge_parts(batch.encode_parts(Layout::kPositionMajor));
    EXPECT_EQ(compute_buffer_digest(chunk), expected);
    expect_carriers(chunk, batch.whole.cells, select_all(batch.whole.cells));
  }
}

TEST(SparseChunk, MergesOnlyAdjacentParts) {
  const std::vector<ByteSource> parts =
      SparseTestBatch(generate_realistic_tile(6, 10, 30), 10).encode_parts();
  for (const std::vector<ByteSource>& invalid :
       {std::vector{parts[0], parts[2]}, {parts[1], parts[0]}, {}}) {
    EXPECT_EQ(merge_sparse_chunks(invalid, kSparseChunkSections).get_error().code,
              ErrorCode::kInvalidArgument);
  }
}

TEST(SparseChunk, EveryByteHasAChecksum) {
  const Buffer chunk = SparseTestBatch::merge_parts(
      SparseTestBatch(generate_realistic_tile(7, 10, 30), 15).encode_parts());
  const auto verify_chunk = [&]() -> Status {
    const auto index = FIDELIS_TRY(SparseIndex::open_index(chunk));
    for (const SparseSection& section : index->get_sections()) {
      for (const SparseExtent& extent : section.extents) {
        for (const SparsePage& page : extent.pages)
          FIDELIS_TRY(open_sparse_page(page, ChunkFragments(chunk)));
      }
    }
    return {};
  };
  ASSERT_TRUE(verify_chunk().is_ok());
  for (uint8_t& byte : chunk) {
    byte ^= 4;
    EXPECT_FALSE(verify_chunk().is_ok()) << "offset=" << &byte - chunk.data();
    byte ^= 4;
  }
}

}  // namespace
}  // namespace fidelis
