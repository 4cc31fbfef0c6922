#include "matrix/undecided_filter.h"

#include <algorithm>

#include "matrix/variant_matches.h"
#include "model/renamed_id.h"

namespace fidelis {
namespace {

bool has_passing_record(const MatrixPlan& plan, const RowBlock& block, uint32_t row_index) {
  bool has_record = false;
  plan.visit_records(block, row_index, [&](uint32_t batch_index, uint32_t site_index) {
    has_record |= !block.batches[batch_index].is_private(site_index);
  });
  return has_record;
}

/// A merged row may have the span of any record at its position.
int64_t find_merged_end(const RowBlock& block, int64_t position) {
  int64_t end = position + 1;
  for (const BatchRows& rows : block.batches) {
    const auto& positions = rows.sites->positions;
    const auto [first, last] = std::ranges::equal_range(positions, position);
    for (uint32_t site = first - positions.begin(); site < last - positions.begin(); ++site) {
      if (!rows.is_private(site)) end = std::max(end, rows.sites->get_end(site));
    }
  }
  return end;
}

bool has_requested_row(const MatrixPlan& plan, const RowBlock& block, const Record& record) {
  const auto is_requested = [&](PositionRange range) {
    return block.owns_position(range.start) && plan.is_requested(block, range);
  };
  const int64_t position = record.get_position();
  if (plan.row_form == RowForm::kStored) return is_requested({position, record.get_end()});
  if (plan.row_form == RowForm::kMerged)
    return is_requested({position, find_merged_end(block, position)});
  std::vector<NormalizedAllele> alleles;
  record.normalize_alleles(alleles);
  const std::string& contig = plan.contigs[block.contig_index].name();
  return std::ranges::any_of(alleles, [&](const NormalizedAllele& allele) {
    return allele.kind != AlleleKind::kUnspecified && is_requested({allele.position, allele.end}) &&
           (!plan.variants || !plan.variants->find_matches(contig, allele).empty());
  });
}

}  // namespace

Status check_undecided_filters(const MatrixPlan& plan, const RowBlock& block) {
  for (uint32_t batch_index = 0; batch_index < plan.batches.size(); ++batch_index) {
    const BatchRules& rules = plan.batches[batch_index];
    if (rules.undecided_filter_indexes.empty()) continue;
    const BatchRows& rows = block.batches[batch_index];
    for (uint32_t row_index = 0; row_index < block.row_count; ++row_index) {
      const uint32_t site_index = rows.site_indexes[row_index];
      if (site_index == kNoSite || rows.is_private(site_index) ||
          !rules.has_undecided_filter(*rows.sites, site_index) ||
          has_passing_record(plan, block, row_index) ||
          !has_requested_row(plan, block, plan.get_record(block, batch_index, site_index)))
        continue;
      return make_error(
          ErrorCode::kInvalidArgument,
          "the record at {}:{} of the unselected batch \"{}\" may have a listed FILTER, but a "
          "withdrawal has renamed it to {}...; add the names of that batch's header to the list, "
          "or leave out that position",
          plan.contigs[block.contig_index].name(), rows.sites->positions[site_index] + 1,
          rules.get_name(), make_renamed_id_prefix(rules.get_name()));
    }
  }
  return {};
}

}  // namespace fidelis
