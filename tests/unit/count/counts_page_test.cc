#include "codec/sparse/counts_page.h"

#include <gmock/gmock.h>

#include <random>

#include "codec/simd/dispatch.h"
#include "operators/counts_page_builder.h"
#include "operators/derivation_counter.h"
#include "operators/page_counter.h"

namespace fidelis {
namespace {

using Random = std::mt19937_64;

constexpr auto kFieldNames =
    std::to_array<std::string_view>({"GT", "GQ", "RGQ", "DP", "MIN_DP", "DPI", "LEN"});
constexpr uint32_t kLargeBatchSampleCount = 20000;

std::optional<FieldId> find_field(std::string_view name) {
  const auto* const found = std::ranges::find(kFieldNames, name);
  if (found == kFieldNames.end()) return std::nullopt;
  return found - kFieldNames.begin();
}

void store_value(FieldShape shape, uint8_t* row, size_t index, int32_t value) {
  const size_t size = get_value_size(shape.type);
  if (value <= kEndOfVectorInt32) value = (value - kMissingInt32) + (1 << ((8 * size) - 1));
  std::memcpy(row + (index * size), &value, size);
}

void fill_genotypes(Random& random, const CellBlock& cells, uint32_t site) {
  const FieldShape shape = cells.columns[0].shapes[site];
  for (size_t sample = 0; sample < cells.sample_count && shape.value_count > 0; ++sample) {
    const size_t ploidy = random() % 5 == 0 ? 1 + (random() % shape.value_count) : SIZE_MAX;
    for (size_t index = 0; index < shape.value_count; ++index) {
      // Includes a missing allele, and one that the record lacks.
      const auto allele = static_cast<int32_t>(random() % (cells.allele_counts[site] + 2U)) - 1;
      const int32_t code = encode_allele(random() % 3 == 0 ? allele : 0, random() % 2 == 0);
      store_value(shape, cells.columns[0].rows[site], (sample * shape.value_count) + index,
                  index < ploidy ? code : kEndOfVectorInt32);
    }
  }
}

CellBlock make_random_cells(Random& random, uint32_t site_count, uint32_t sample_count) {
  CellBlock cells{.site_count = site_count, .sample_count = sample_count};
  for (uint32_t site = 0; site < site_count; ++site)
    cells.allele_counts.push_back(1 + (random() % 4));
  for (size_t field_id = 0; field_id < kFieldNames.size(); ++field_id) {
    FieldColumn& column = cells.columns.emplace_back(field_id);
    for (uint32_t site = 0; site < site_count; ++site) {
      const uint32_t ploidy = random() % 2 == 0 ? 2 : 1 + (random() % 8);
      const FieldShape shape{random() % 4 == 0 ? ValueType::kInt16 : ValueType::kInt8,
                             field_id == 0 ? ploidy : 1};
      column.shapes.push_back(random() % (field_id == 0 ? 20 : 2) == 0 ? FieldShape() : shape);
    }
  }
  cells.allocate_rows();
  for (uint32_t site = 0; site < site_count; ++site) {
    fill_genotypes(random, cells, site);
    for (const FieldColumn& column : std::span(cells.columns).subspan(1)) {
      for (size_t index = 0; index < size_t{sample_count} * column.shapes[site].value_count;
           ++index) {
        const int32_t value = std::max(0, static_cast<int32_t>(random() % 40) - 5);
        store_value(column.shapes[site], column.rows[site], index,
                    random() % 8 == 0 ? kMissingInt32 : value);
      }
    }
  }
  return cells;
}

Bytes build_page(const CellBlock& cells) {
  CountsPageBuilder builder(find_field, kLargeBatchSampleCount);
  return builder.build_page(cells, 0, cells.site_count);
}

Result<Bytes> merge_pages(const std::vector<Bytes>& pages) {
  return merge_counts_pages(std::vector<ByteSpan>(pages.begin(), pages.end()));
}

CallFields make_random_fields(Random& random, const MaskGrid& grid) {
  CallFields fields = find_call_fields(find_field);
  for (const MaskRule& rule : kMaskRules) {
    if (random() % 3 == 0) continue;
    const auto& minimums = rule.field_name == "GQ" ? grid.min_qualities : grid.min_depths;
    fields.mask.*rule.minimum = minimums[random() % minimums.size()];
    for (const auto& [name, member] : rule.fields) fields.*member = find_field(name);
  }
  fields.mask.absent_field = static_cast<AbsentMaskField>(random() % 3);
  if (random() % 2 == 0) return fields;
  fields.coverage_min_depth = find_field("MIN_DP");
  fields.coverage_depth = find_field("DP");
  fields.masks_zero_depth_blocks = random() % 2 == 0;
  return fields;
}

Derivation make_random_derivation(Random& random, uint32_t site, uint32_t sample_count) {
  const auto draw_offset = [&] { return static_cast<int64_t>(random() % 3); };
  Derivation derivation{.rule = static_cast<DerivationRule>(random() % 3),
                        .length = draw_offset(),
                        .evidence = {{.site_key = site,
                                      .start = draw_offset() / 2,
                                      .end = draw_offset(),
                                      .overlapping_alleles = {random() & ~uint64_t{1}}}}};
  derivation.record_count = derivation.rule == DerivationRule::kOtherRecords ? 1 : 0;
  if (derivation.rule == DerivationRule::kAssumedReference)
    derivation.reference_calls =
        std::make_shared<ReferenceCalls>(Bytes(sample_count, random() % 3));
  return derivation;
}

void compare_with_cells(Random& random, const CellBlock& cells, const CountsPage& page) {
  const CallFields fields = make_random_fields(random, page.get_grid());
  ASSERT_TRUE(is_mask_in_grid(fields.mask, page.get_grid()));
  PageCounter counter(page, fields);
  GenotypeCounts expected(cells.allele_counts, false);
  GenotypeCounts actual = expected;
  ScratchArena arena;
  for (uint32_t site = 0; site < cells.site_count; ++site) {
    expected.add_genotypes(site, *read_genotypes(cells, site, fields, arena), cells.sample_count,
                           0);
    counter.add_site(site, site, actual);
    const Derivation derivation = make_random_derivation(random, site, cells.sample_count);
    ASSERT_TRUE(is_derivable_from_histogram(derivation));
    DerivationCounter cell_counter({&derivation, 1}, {}, fields);
    ASSERT_TRUE(cell_counter.add_site(site, cells, site));
    ASSERT_EQ(counter.tally_derivation(derivation, site, cells.sample_count),
              cell_counter.compute_tallies(0, cells.sample_count, {}).total[0]);
  }
  ASSERT_EQ(actual, expected);
}

TEST(CountsPage, GivesTheTalliesOfItsCells) {
  for (uint64_t seed = 0; seed < 100; ++seed) {
    SCOPED_TRACE(testing::Message() << "seed=" << seed);
    Random random(seed);
    const CellBlock cells = make_random_cells(random, 30, 1 + (random() % 150));
    const Result<CountsPage> page = CountsPage::decode_page(build_page(cells));
    ASSERT_TRUE(page && page->has_histograms());
    for (int round = 0; round < 8; ++round)
      ASSERT_NO_FATAL_FAILURE(compare_with_cells(random, cells, *page));
  }
}

TEST(CountsPage, DependsOnNeitherTilesNorInstructionSet) {
  Random random(1);
  const CellBlock cells = make_random_cells(random, 300, 120);
  const Bytes expected = build_page(cells);
  const codec::SimdLevel initial_level = codec::get_simd_level();
  for (const auto level : {codec::SimdLevel::kBaseline, codec::SimdLevel::kAvx2, initial_level}) {
    codec::limit_simd_level(level);
    for (const uint32_t step : {3, 40, 120}) {
      std::vector<Bytes> pages;
      for (uint32_t first = 0; first < cells.sample_count; first += step)
        pages.push_back(build_page(slice_samples(cells, first, step)));
      std::ranges::shuffle(pages, random);
      EXPECT_EQ(*merge_pages(pages), expected) << "step=" << step;
    }
  }
}

CellBlock make_genotype_cells(const Bytes& codes) {
  CellBlock cells{.site_count = 1,
                  .sample_count = static_cast<uint32_t>(codes.size() / 2),
                  .allele_counts = {2},
                  .columns = {{.shapes = {{ValueType::kInt8, 2}}}}};
  cells.allocate_rows();
  std::ranges::copy(codes, cells.columns[0].rows[0]);
  return cells;
}

TEST(CountsPage, HasTheDocumentedBytes) {
  CountsPageBuilder builder(find_field, kMinCountsChunkSampleCount);
  const CellBlock cells = make_genotype_cells({2, 2, 4, 3, 0, 0, 2, 3});
  const Bytes expected = {1, 4, 1, 1,   20,  1, 10, 2, 2, 1, 1, 255, 255, 0,
                          2, 1, 2, 255, 255, 0, 2,  8, 0, 8, 0, 0,   0};
  EXPECT_EQ(builder.build_page(cells, 0, 1), expected);
}

TEST(CountsPage, HasNoHistogramsIfACallFitsNoClass) {
  const Bytes regular = build_page(make_genotype_cells({2, 4}));
  const Bytes irregular = build_page(make_genotype_cells({kEndOfVectorInt8, 4}));
  EXPECT_TRUE(CountsPage::decode_page(regular)->has_histograms());
  EXPECT_FALSE(CountsPage::decode_page(*merge_pages({regular, irregular}))->has_histograms());
  EXPECT_EQ(*merge_pages({irregular, regular}), *merge_pages({regular, irregular}));
}

TEST(CountsPage, RefusesTruncationAndOtherSites) {
  Random random(2);
  const Bytes page = build_page(make_random_cells(random, 5, 20));
  for (size_t size = 0; size < page.size(); ++size) {
    EXPECT_TRUE(
        CountsPage::decode_page(ByteSpan(page).first(size)).has_code(ErrorCode::kCorruption))
        << "size=" << size;
  }
  EXPECT_TRUE(merge_pages({page, build_page(make_random_cells(random, 6, 20))})
                  .has_code(ErrorCode::kCorruption));
}

TEST(CountsPage, ServesNoDerivationThatTellsSamplesApart) {
  Derivation derivation{.rule = DerivationRule::kAssumedReference,
                        .evidence = {{.end = 1}},
                        .reference_calls = std::make_shared<ReferenceCalls>(Bytes{2, 1})};
  EXPECT_FALSE(is_derivable_from_histogram(derivation));
  derivation.rule = DerivationRule::kReferenceBlocks;
  EXPECT_TRUE(is_derivable_from_histogram(derivation));
  derivation.evidence[0].uses_length = true;
  EXPECT_FALSE(is_derivable_from_histogram(derivation));
  derivation.evidence = {{.end = 1}, {.site_key = 1}};
  EXPECT_FALSE(is_derivable_from_histogram(derivation));
  EXPECT_FALSE(is_mask_in_grid({.min_quality = 21}, choose_mask_grid(kLargeBatchSampleCount)));
}

}  // namespace
}  // namespace fidelis
