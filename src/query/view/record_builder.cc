#include "query/view/record_builder.h"

#include <algorithm>

#include "query/view/allele_counts.h"
#include "query/view/allele_merge.h"
#include "query/view/cell_merger.h"
#include "query/view/site_merger.h"
#include "query/view/stored_rows.h"

namespace fidelis {
namespace {

Status visit_stored_records(const ViewPlan& plan, const RowBlock& block,
                            const std::function<Status(const OutputRecord&)>& visit_record) {
  StoredRows rows(plan, block);
  ScratchArena arena;
  OutputRecord record{.segment_sample_counts = {plan.sample_count}};
  uint32_t format_index = std::numeric_limits<uint32_t>::max();
  return rows.visit_rows([&](const StoredRow& row) {
    arena.release_bytes();
    const std::vector<StoredField>& fields = rows.get_formats()[row.format_index];
    if (std::exchange(format_index, row.format_index) != row.format_index) {
      record.fields.clear();
      for (const StoredField& stored : fields) record.fields.push_back(stored.field);
      record.segments.resize(fields.size());
    }
    CellSegment* segment = record.segments.data();
    for (const StoredField& stored : fields) *segment++ = {stored.rows[row.site_index], false};
    if (!plan.sample_order.empty()) reorder_samples(plan.sample_order, arena, record);
    record.site = row.site;
    if (rows.recomputes_info()) {
      uint8_t* const start = arena.allocate_bytes(get_max_subset_info_size(row.site));
      uint8_t* end = start;
      record.site.info_pair_count =
          write_subset_info(end, plan.info_actions, row.site.info, row.allele_counts);
      record.site.info = {start, end};
    }
    return visit_record(record);
  });
}

/// Builds the records of several batches.
class RecordBuilder {
 public:
  RecordBuilder(const ViewPlan& plan, const RowBlock& block,
                const std::function<Status(const OutputRecord&)>& visit_record)
      : plan_(plan),
        block_(block),
        visit_record_(visit_record),
        site_merger_(plan, block),
        cell_merger_(plan, block) {}

  Status visit_rows() {
    MergedRow row;
    for (uint32_t row_index = 0; row_index < block_.row_count; ++row_index) {
      load_row(row_index, row);
      FIDELIS_TRY(visit_row(row));
    }
    return {};
  }

  Status visit_rows_with_merged_alleles() {
    std::vector<MergedRow> position_rows;
    for (uint32_t row_index = 0; row_index < block_.row_count; ++row_index) {
      MergedRow row;
      load_row(row_index, row);
      if (!position_rows.empty() && get_position(row) != get_position(position_rows[0])) {
        FIDELIS_TRY(visit_position(position_rows));
        position_rows.clear();
      }
      position_rows.push_back(std::move(row));
    }
    return visit_position(position_rows);
  }

 private:
  [[gnu::flatten]] void load_row(uint32_t row_index, MergedRow& row) const {
    row.sources.clear();
    for (uint32_t batch_index = 0; batch_index < block_.batches.size(); ++batch_index) {
      const uint32_t site_index = block_.batches[batch_index].site_indexes[row_index];
      if (site_index != kNoSite) row.sources.emplace_back(batch_index, site_index);
    }
    const SiteBlock& sites = get_sites(block_, row.sources[0]);
    row.allele_count = sites.allele_counts[row.sources[0].site_index];
    row.reference_length = sites.reference_lengths[row.sources[0].site_index];
  }

  int64_t get_position(const MergedRow& row) const {
    return get_sites(block_, row.sources[0]).positions[row.sources[0].site_index];
  }

  Status visit_position(const std::vector<MergedRow>& rows) {
    // Most positions have one row, with no suffix to trim.
    if (rows.size() == 1 && rows[0].reference_length == 1) return visit_row(rows[0]);
    for (const MergedRow& row : merge_position_alleles(block_, rows)) FIDELIS_TRY(visit_row(row));
    return {};
  }

  Status visit_row(const MergedRow& row) {
    if (plan_.counts_alleles || plan_.options.is_non_reference_only) {
      count_row_alleles(plan_, block_, row, allele_counts_);
      if (plan_.options.is_non_reference_only && !has_alternate_call(allele_counts_)) return {};
    }
    site_merger_.merge_site(row, allele_counts_, record_.site);
    if (const Status status = cell_merger_.merge_cells(row, record_); !status) {
      return status.get_error().add_context(fmt::format(
          "{}:{}", plan_.header.contig_names[record_.site.contig_index], get_position(row) + 1));
    }
    return visit_record_(record_);
  }

  const ViewPlan& plan_;
  const RowBlock& block_;
  const std::function<Status(const OutputRecord&)>& visit_record_;
  SiteMerger site_merger_;
  CellMerger cell_merger_;
  std::vector<uint32_t> allele_counts_;
  OutputRecord record_;
};

}  // namespace

Status visit_block_records(const ViewPlan& plan, const RowBlock& block,
                           const std::function<Status(const OutputRecord&)>& visit_record) {
  FIDELIS_TRY(plan.check_contig_index(block.contig_index));
  if (plan.batches.size() == 1) return visit_stored_records(plan, block, visit_record);
  RecordBuilder builder(plan, block, visit_record);
  return plan.options.merges_alleles ? builder.visit_rows_with_merged_alleles()
                                     : builder.visit_rows();
}

}  // namespace fidelis
