#include "matrix/allele_split.h"

#include <algorithm>

#include "matrix/variant_matches.h"

namespace fidelis {
namespace {

/// Adds each of `sources` to the first row of `allele` that lacks its batch.
void add_allele(NormalizedAllele allele, std::vector<AlleleSource> sources,
                std::vector<AlleleRow>& rows) {
  // Trimming moves an allele forwards only, so few rows follow it.
  auto end = rows.end();
  while (end != rows.begin() && (end - 1)->allele.position > allele.position) --end;
  auto row = end;
  while (row != rows.begin() && (row - 1)->allele.position == allele.position) --row;
  for (; row != end && !sources.empty(); ++row) {
    if (row->allele != allele) continue;
    // The row shows the REF base if any batch gives it.
    if (row->allele.reference == "N") row->allele = allele;
    std::erase_if(sources, [&](const AlleleSource& source) {
      const auto same_batch = std::ranges::equal_range(row->sources, source.batch_index, {},
                                                       &AlleleSource::batch_index);
      if (!same_batch.empty()) return false;
      row->sources.insert(same_batch.begin(), source);
      return true;
    });
  }
  if (!sources.empty()) rows.insert(end, {std::move(allele), std::move(sources)});
}

}  // namespace

std::vector<AlleleRow> split_alleles(const MatrixPlan& plan, const RowBlock& block) {
  std::vector<AlleleRow> rows;
  rows.reserve(block.row_count);
  std::vector<AlleleSource> sources;
  std::vector<NormalizedAllele> alleles;
  const std::string_view contig =
      plan.variants ? std::string_view(plan.contigs[block.contig_index].name()) : "";
  for (uint32_t row_index = 0; row_index < block.row_count; ++row_index) {
    sources.clear();
    plan.visit_records(block, row_index, [&](uint32_t batch_index, uint32_t site_index) {
      sources.push_back({batch_index, site_index});
    });
    if (sources.empty()) continue;
    plan.get_record(block, sources[0].batch_index, sources[0].site_index)
        .normalize_alleles(alleles);
    for (NormalizedAllele& allele : alleles) {
      for (AlleleSource& source : sources) ++source.allele_index;
      if (allele.kind != AlleleKind::kUnspecified && block.owns_position(allele.position) &&
          plan.is_requested(block, {allele.position, allele.end}) &&
          (!plan.variants || !plan.variants->find_matches(contig, allele).empty())) {
        add_allele(std::move(allele), sources, rows);
      }
    }
  }
  return rows;
}

}  // namespace fidelis
