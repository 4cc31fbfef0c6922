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

std::vector<uint32_t> list_expected_carriers(const CellBlock& cells, uint32_t site) {
  const FieldCells genotypes = find_field_cells(cells, site, kGenotypeId);
  std::vector<uint32_t> carriers;
  for (uint32_t sample = 0; sample < cells.sample_count && genotypes.has_integers(); ++sample) {
    bool is_carrier = false;
    for (size_t index = 0; index < genotypes.shape.value_count; ++index) {
      const int32_t allele = decode_allele(genotypes.get_cell(sample).get_integer(index));
      is_carrier |= allele > 0 && allele < cells.allele_counts[site];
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

void expect_carriers(const Buffer& chunk, const CellBlock& cells, const OwnedSelection& selection) {
  const auto check_site = [&](uint32_t site, const SiteCarriers* carriers) {
    const std::vector<uint32_t> expected = list_expected_carriers(cells, site);
    ASSERT_EQ(carriers == nullptr, expected.empty()) << "site=" << site;
    if (carriers == nullptr) return;
    ASSERT_TRUE(std::ranges::equal(carriers->sample_indexes, expected)) << "site=" << site;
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
    ASSERT_TRUE(has_carrier_section(chunk));
    OwnedSelection stored{.field_ids = all.field_ids};
    const auto classify_site = [&](uint32_t site, const SiteCarriers* carriers) {
      const bool is_omitted = carriers != nullptr && carriers->sample_indexes.empty();
      EXPECT_EQ(is_omitted,
                size_factor < 16 && list_expected_carriers(batch.whole.cells, site).size() > 9);
      if (!is_omitted) stored.site_indexes.push_back(site);
    };
    ASSERT_TRUE(visit_carriers(chunk, all.site_indexes, {}, classify_site).is_ok());
    expect_carriers(chunk, batch.whole.cells, stored);
  }
}

TEST(CarrierSection, IsOmittedIfItsRareCarriersAreTooLarge) {
  SparseTestBatch batch(generate_realistic_tile(3, 1500, 16), 16);
  batch.declared_tile_bytes = 0;
  EXPECT_FALSE(has_carrier_section(SparseTestBatch::merge_parts(batch.encode_parts())));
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
