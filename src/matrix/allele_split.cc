#include "matrix/allele_split.h"

#include <algorithm>
#include <utility>

#include "matrix/variant_matches.h"

namespace fidelis {
namespace {

/// Adds each of `sources` to the first row of `allele` that lacks its batch. Returns whether that
/// has given the allele a further row.
bool add_allele(NormalizedAllele allele, std::vector<AlleleSource> sources,
                std::vector<AlleleRow>& rows) {
  // Trimming moves an allele forwards only, so few rows follow it.
  auto end = rows.end();
  while (end != rows.begin() && (end - 1)->allele.position > allele.position) --end;
  auto row = end;
  while (row != rows.begin() && (row - 1)->allele.position == allele.position) --row;
  bool has_row = false;
  for (; row != end && !sources.empty(); ++row) {
    if (row->allele != allele) continue;
    has_row = true;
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
  if (sources.empty()) return false;
  rows.insert(end, {std::move(allele), std::move(sources)});
  return has_row;
}

void link_repeated_alleles(const MatrixPlan& plan, std::vector<AlleleRow>& rows) {
  const auto has_samples = [&](const AlleleSource& source) {
    return plan.batches[source.batch_index].sample_count > 0;
  };
  for (auto row = rows.begin(); row != rows.end(); ++row) {
    for (auto later = row + 1;
         later != rows.end() && later->allele.position == row->allele.position; ++later) {
      // A further row of only unselected batches has no call.
      if (later->allele != row->allele || std::ranges::none_of(later->sources, has_samples))
        continue;
      std::ranges::copy(later->sources, std::back_inserter(row->repeated_sources));
      std::ranges::copy(row->sources, std::back_inserter(later->repeated_sources));
    }
  }
}

/// Whether a batch that is no source of `row` has a record with an allele at the row's position.
bool has_foreign_variant(const MatrixPlan& plan, const RowBlock& block, const AlleleRow& row) {
  for (uint32_t batch_index = 0; batch_index < plan.batches.size(); ++batch_index) {
    if (std::ranges::binary_search(row.sources, batch_index, {}, &AlleleSource::batch_index))
      continue;
    const SiteBlock& sites = *block.batches[batch_index].sites;
    const auto [first, end] = std::ranges::equal_range(sites.positions, row.allele.position);
    for (uint32_t site = first - sites.positions.begin(); site < end - sites.positions.begin();
         ++site) {
      if (plan.batches[batch_index].passes_filters(sites, site) &&
          !block.batches[batch_index].is_private(site) &&
          plan.get_record(block, batch_index, site).has_specified_allele())
        return true;
    }
  }
  return false;
}

/// Returns the rows of the records without an allele that are no reference block. The records of
/// one position share a row, whatever their REF and ALT, unless they are of one batch.
std::vector<AlleleRow> join_monomorphic_records(const MatrixPlan& plan, const RowBlock& block) {
  std::vector<AlleleRow> rows;
  const auto add_record = [&](uint32_t batch_index, uint32_t site_index) {
    const Record record = plan.get_record(block, batch_index, site_index);
    if (record.has_specified_allele() || plan.batches[batch_index].is_reference_block(record))
      return;
    const int64_t position = record.get_position();
    const auto find_sources = [&](const AlleleRow& row) {
      return std::ranges::equal_range(row.sources, batch_index, {}, &AlleleSource::batch_index);
    };
    auto row = rows.end();
    while (row != rows.begin() && (row - 1)->allele.position == position) --row;
    while (row != rows.end() && !find_sources(*row).empty()) ++row;
    if (row == rows.end()) {
      row = rows.insert(
          row, {{.position = position, .end = position, .kind = AlleleKind::kUnspecified}});
    }
    row->allele.end = std::max(row->allele.end, record.get_reference_end());
    row->sources.insert(find_sources(*row).begin(), {batch_index, site_index});
  };
  for (uint32_t row_index = 0; row_index < block.row_count; ++row_index)
    plan.visit_records(block, row_index, add_record);
  return rows;
}

}  // namespace

std::vector<AlleleRow> split_alleles(const MatrixPlan& plan, const RowBlock& block) {
  std::vector<AlleleRow> rows;
  rows.reserve(block.row_count);
  std::vector<AlleleSource> sources;
  std::vector<NormalizedAllele> alleles;
  bool has_repeated_allele = false;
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
        has_repeated_allele |= add_allele(std::move(allele), sources, rows);
      }
    }
  }
  if (has_repeated_allele) link_repeated_alleles(plan, rows);
  if (block.has_private_sites())
    std::erase_if(rows,
                  [&](const AlleleRow& row) { return block.are_sources_private(row.sources); });
  return rows;
}

void add_monomorphic_rows(const MatrixPlan& plan, const RowBlock& block,
                          std::vector<AlleleRow>& rows) {
  std::vector<AlleleRow> added_rows;
  const auto get_position = [](const AlleleRow& row) { return row.allele.position; };
  for (AlleleRow& row : join_monomorphic_records(plan, block)) {
    if (!block.owns_position(row.allele.position) ||
        !plan.is_requested(block, {row.allele.position, row.allele.end}))
      continue;
    const auto lacks_batch = [&](const AlleleRow& other) {
      return !std::ranges::includes(other.sources, row.sources, {}, &AlleleSource::batch_index,
                                    &AlleleSource::batch_index);
    };
    const auto same_position =
        std::ranges::equal_range(rows, row.allele.position, {}, get_position);
    if (std::ranges::any_of(same_position, lacks_batch) || has_foreign_variant(plan, block, row))
      continue;
    row.allele.reference.assign(row.allele.end - row.allele.position, 'N');
    added_rows.push_back(std::move(row));
  }
  if (added_rows.empty()) return;
  std::vector<AlleleRow> allele_rows = std::exchange(rows, {});
  std::merge(std::move_iterator(allele_rows.begin()), std::move_iterator(allele_rows.end()),
             std::move_iterator(added_rows.begin()), std::move_iterator(added_rows.end()),
             std::back_inserter(rows), [](const AlleleRow& left, const AlleleRow& right) {
               return left.allele.position < right.allele.position;
             });
}

}  // namespace fidelis
