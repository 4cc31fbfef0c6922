#include "codec/field/genotype_codec.h"

#include "codec/field/genotype_splitter.h"
#include "codec/field/linked_rows.h"
#include "codec/simd/index_search.h"

namespace fidelis::codec {
namespace {

constexpr unsigned kIrregularStream = 0;

/// Flags repeat those of the preceding site, or another flag of their own.
LinkOptions choose_flag_links(const PlaneCoder& coder) {
  const bool is_coarse = coder.has_minimal_site_columns();
  return {.search_row_count = 4,
          .link_bit_count = 8 + (is_coarse ? coder.get_grid().sample_count / 2 : 0),
          .is_coarse = is_coarse};
}

LinkOptions choose_allele_links(const PlaneCoder& coder, const GenotypeBits& bits,
                                const BitMatrix& ignored) {
  const bool is_coarse = coder.has_minimal_site_columns();
  const bool has_ignored_bits =
      bits.has_flag(kMissingFlag) || bits.has_flag(kHaploidFlag) || bits.has_flag(kIrregularFlag);
  return {.search_row_count = is_coarse ? 0U : 128U,
          .link_bit_count = 12,
          .is_coarse = is_coarse,
          .ignored = has_ignored_bits ? &ignored : nullptr};
}

void allocate_allele_rows(const Grid& grid, const SiteOrder& order, GenotypeBits& bits) {
  bits.first_allele_rows = Plane<uint32_t>(order.row_count + 1);
  uint32_t* first_rows = bits.first_allele_rows.data();
  for_each_lane<kIntegerLoop>(
      Grid(1), order.row_count, [=, allele_counts = order.allele_counts.data()](size_t site) {
        first_rows[site] = std::clamp<int32_t>(allele_counts[site] - 1, 1, kMaxAlternateCount);
      });
  uint32_t row_count = 0;
  for (uint32_t& first_row : std::span(first_rows, order.row_count))
    row_count += std::exchange(first_row, row_count);
  first_rows[order.row_count] = row_count;
  bits.alleles = BitMatrix(row_count, 2, grid.sample_count);
  bits.constant_rows = BitMatrix(2, 1, grid.sample_count);
  bits.constant_rows.fill_row(1);
}

void code_flags(PlaneCoder& coder, uint32_t site_count, GenotypeBits& bits) {
  for (uint32_t* flags : {&bits.constant_flags, &bits.varying_flags}) {
    auto code = static_cast<int32_t>(*flags);
    coder.code_parameter(code);
    *flags = code & get_low_mask(kCellFlagCount);
  }
  if (bits.varying_flags == 0) return;
  if (coder.is_decoding()) {
    bits.flags =
        BitMatrix(site_count * std::popcount(bits.varying_flags), 1, coder.get_grid().sample_count);
  }
  code_linked_rows(coder, choose_flag_links(coder), bits.flags);
}

void code_irregular_words(PlaneCoder& coder, uint32_t site_count, FieldPlanes& field) {
  const Grid& grid = coder.get_grid();
  GenotypeBits& bits = field.genotypes;
  if (coder.is_decoding()) bits.irregular_words = grid.allocate_plane<int16_t>(site_count);
  const Plane<uint8_t> contexts = grid.allocate_plane<uint8_t>(site_count);
  std::fill_n(contexts.data(), grid.get_lane_count(site_count), kSkippedContext);
  const SiteLocator locator(bits);
  for (size_t site = 0; site < site_count; ++site) {
    if (field.numeric_counts[site] == 0) continue;
    visit_set_samples(locator.locate_site(site).flag_words[kIrregularFlag], grid.sample_count,
                      [&](size_t sample) { contexts[grid.get_lane_count(site) + sample] = 0; });
  }
  coder.code_symbols({kIrregularStream, site_count, contexts.data(), bits.irregular_words.data()});
}

void gather_sample_cells(const SiteOrder& order, GenotypeBits& bits) {
  const uint32_t site_count = order.row_count;
  const Plane<uint16_t> pair_plane(bits.alleles.get_row_count());
  uint16_t* const pairs = pair_plane.data();
  for_each_lane<kIntegerLoop>(Grid(1), bits.alleles.get_row_count(),
                              [pairs, words = bits.alleles.get_words(0)](size_t row) {
                                pairs[row] = (words[2 * row] & 1) | (words[2 * row + 1] & 1) << 8;
                              });
  bits.sample_cells = Plane<uint32_t>(site_count);
  uint32_t* const cells = bits.sample_cells.data();
  const uint32_t* const first_rows = bits.first_allele_rows.data();
#pragma clang loop vectorize(disable) unroll_count(8)
  for (size_t site = 0; site < site_count; ++site) cells[site] = pairs[first_rows[site]];
  const Plane<uint32_t> storage(site_count);
  for (const uint32_t site :
       list_indexes({order.allele_counts.data(), site_count}, ValueMatch::kNotEqual, 2, storage)) {
    uint32_t cell = cells[site];
#pragma clang loop vectorize(disable) unroll(disable)
    for (uint32_t row = first_rows[site] + 1, allele = 2; row < first_rows[site + 1]; ++allele) {
      const uint32_t pair = pairs[row++];
      cell = (cell & ~(pair * 0xff)) | pair * allele;
    }
    cells[site] = cell;
  }
  if (const uint32_t flags = (bits.constant_flags & ~bits.varying_flags) << 16; flags != 0)
    for_each_lane<kIntegerLoop>(Grid(1), site_count, [=](size_t site) { cells[site] |= flags; });
  const size_t stride = std::popcount(bits.varying_flags);
  for (uint32_t flag = 0, row = 0; flag < kCellFlagCount; ++flag) {
    if ((bits.varying_flags >> flag & 1) == 0) continue;
    const auto add_flag = [&](auto step) {
      for_each_lane<kIntegerLoop>(
          Grid(1), site_count, [=, words = bits.flags.get_words(row++)](size_t site) {
            cells[site] |= static_cast<uint32_t>(words[site * step] & 1) << (16 + flag);
          });
    };
    stride == 1 ? add_flag(std::integral_constant<size_t, 1>()) : add_flag(stride);
  }
}

}  // namespace

void code_genotypes(PlaneCoder& coder, const SiteOrder& order, FieldPlanes& field) {
  GenotypeBits& bits = field.genotypes;
  allocate_allele_rows(coder.get_grid(), order, bits);
  const BitMatrix ignored =
      coder.is_encoding() ? split_genotypes(coder.get_grid(), order.row_count, field) : BitMatrix();
  code_flags(coder, order.row_count, bits);
  code_linked_rows(coder, choose_allele_links(coder, bits, ignored), bits.alleles);
  if (bits.has_flag(kIrregularFlag)) code_irregular_words(coder, order.row_count, field);
  if (coder.get_grid().pitch == 1) gather_sample_cells(order, bits);
}

}  // namespace fidelis::codec
