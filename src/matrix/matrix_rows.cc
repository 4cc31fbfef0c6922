#include "matrix/matrix_rows.h"

#include <algorithm>

#include "matrix/allele_merge.h"
#include "matrix/allele_split.h"
#include "matrix/local_alleles.h"
#include "matrix/reference_conflict.h"
#include "matrix/undecided_filter.h"

namespace fidelis {
namespace {

using RowVisitor = std::function<Status(const MatrixRow&)>;

/// Returns false for a row of the context, and for one whose records all fail the filters.
bool load_stored_row(const MatrixPlan& plan, const RowBlock& block, uint32_t row_index,
                     MatrixRow& row) {
  row.sources.clear();
  plan.visit_records(block, row_index, [&](uint32_t batch_index, uint32_t site_index) {
    row.sources.emplace_back(batch_index, site_index);
  });
  if (row.sources.empty()) return false;
  const SiteBlock& sites = get_sites(block, row.sources[0]);
  const uint32_t site_index = row.sources[0].site_index;
  row.position = sites.positions[site_index];
  row.allele_count = sites.allele_counts[site_index];
  row.reference_length = sites.reference_lengths[site_index];
  return block.owns_position(row.position);
}

/// Extends the row over the longest block that one of its records starts.
void extend_over_blocks(const MatrixPlan& plan, const RowBlock& block, MatrixRow& row) {
  for (const SiteSource& source : row.sources) {
    const Record record = plan.get_record(block, source.batch_index, source.site_index);
    if (!record.schema.fields.block_length || record.get_variant_end() == record.get_end())
      continue;
    row.reference_length =
        std::max(row.reference_length, record.sites.reference_lengths[source.site_index]);
  }
}

Status visit_requested_row(const MatrixPlan& plan, const RowBlock& block, MatrixRow& row,
                           const RowVisitor& visit_row) {
  if (block.are_sources_private(row.sources)) return {};
  extend_over_blocks(plan, block, row);
  const auto is_requested = [&](const SiteSource& source) {
    return !block.batches[source.batch_index].is_private(source.site_index) &&
           plan.is_requested(block,
                             {row.position, get_sites(block, source).get_end(source.site_index)});
  };
  // As in bcftools, a merged row may have the longer REF of a record that does not join it.
  const bool has_requested_base =
      std::ranges::any_of(row.sources, is_requested) ||
      plan.is_requested(block, {row.position, row.position + row.reference_length});
  return has_requested_base ? visit_row(row) : Status();
}

Status visit_stored_rows(const MatrixPlan& plan, const RowBlock& block,
                         const RowVisitor& visit_row) {
  MatrixRow row;
  for (uint32_t row_index = 0; row_index < block.row_count; ++row_index) {
    if (!load_stored_row(plan, block, row_index, row)) continue;
    FIDELIS_TRY(visit_requested_row(plan, block, row, visit_row));
  }
  return {};
}

Status visit_merged_rows(const MatrixPlan& plan, const RowBlock& block,
                         const RowVisitor& visit_row) {
  std::vector<MatrixRow> rows;
  const auto finish_position = [&]() -> Status {
    // Most positions have one row, with no suffix to trim.
    if (rows.size() != 1 || rows[0].reference_length != 1) {
      rows = merge_position_alleles(plan, block, rows);
    }
    for (MatrixRow& row : rows) FIDELIS_TRY(visit_requested_row(plan, block, row, visit_row));
    rows.clear();
    return {};
  };
  for (uint32_t row_index = 0; row_index < block.row_count; ++row_index) {
    MatrixRow row;
    if (!load_stored_row(plan, block, row_index, row)) continue;
    if (!rows.empty() && row.position != rows[0].position) FIDELIS_TRY(finish_position());
    const SiteSource& source = row.sources[0];
    if (plan.get_record(block, source.batch_index, source.site_index).is_reference_block()) {
      FIDELIS_TRY(visit_requested_row(plan, block, row, visit_row));
    } else {
      rows.push_back(std::move(row));
    }
  }
  return finish_position();
}

Status visit_split_rows(const MatrixPlan& plan, const RowBlock& block,
                        const RowVisitor& visit_row) {
  MatrixRow row{.allele_count = 2};
  for (const AlleleRow& allele_row : split_alleles(plan, block)) {
    const auto& [allele, sources, repeated_sources] = allele_row;
    row.repeated_allele = repeated_sources.empty() ? nullptr : &allele_row;
    row.position = allele.position;
    row.reference_length = static_cast<uint32_t>(allele.end - allele.position);
    row.split_allele = &allele;
    row.alleles.clear();
    append_typed_string(row.alleles, view_as_bytes(allele.reference));
    append_typed_string(row.alleles, view_as_bytes(allele.alternate));
    row.sources.clear();
    for (const auto& [batch_index, site_index, allele_index] : sources) {
      SiteSource& source = row.sources.emplace_back(batch_index, site_index);
      const uint32_t allele_count = get_sites(block, source).allele_counts[site_index];
      source.allele_map = make_split_allele_map(allele_count, allele_index);
    }
    FIDELIS_TRY(visit_row(row));
  }
  return {};
}

}  // namespace

Status visit_matrix_rows(const MatrixPlan& plan, const RowBlock& block,
                         const RowVisitor& visit_row) {
  FIDELIS_TRY(check_block_references(plan, block));
  FIDELIS_TRY(check_undecided_filters(plan, block));
  if (plan.row_form == RowForm::kSplit) return visit_split_rows(plan, block, visit_row);
  return plan.row_form == RowForm::kMerged ? visit_merged_rows(plan, block, visit_row)
                                           : visit_stored_rows(plan, block, visit_row);
}

Result<bool> count_row_alleles(const MatrixPlan& plan, const RowBlock& block, const MatrixRow& row,
                               std::vector<uint32_t>& counts, ScratchArena& arena) {
  counts.clear();
  bool has_all_genotypes = true;
  for (const SiteSource& source : row.sources) {
    const CellBlock& cells = block.batches[source.batch_index].cells;
    const FieldCells genotypes = FIDELIS_TRY(
        plan.batches[source.batch_index].read_genotypes(cells, source.site_index, arena));
    has_all_genotypes &= genotypes.has_integers();
    if (!genotypes.has_integers()) continue;
    const TypedValue codes = genotypes.get_cells(cells.sample_count);
    while (counts.size() < row.allele_count) counts.push_back(0);
    if (source.allele_map.empty()) {
      add_calls(codes, counts);
      continue;
    }
    std::vector<uint32_t> source_counts(source.allele_map.size());
    add_calls(codes, source_counts);
    for (size_t index = 0; index < source_counts.size(); ++index) {
      counts[map_called_allele(source.allele_map[index])] += source_counts[index];
    }
  }
  return has_all_genotypes;
}

}  // namespace fidelis
