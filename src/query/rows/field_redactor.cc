#include "query/rows/field_redactor.h"

#include <algorithm>

#include "executor/removed_fields.h"
#include "matrix/record.h"
#include "matrix/shape_narrowing.h"

namespace fidelis {
namespace {

/// Lists the fields of records in which no selected sample has a value.
std::vector<UsageQuery> list_valueless_fields(const BatchRows& rows, const CallFields& fields) {
  std::vector<UsageQuery> queries;
  for (const FieldColumn& column : rows.cells.columns) {
    if (!is_omissible_field(fields, column.field_id)) continue;
    for (uint32_t index = 0; const SiteRun& run : rows.site_runs) {
      for (uint32_t offset = 0; offset < run.site_count; ++offset, ++index) {
        if (has_any_value({column.shapes[index], column.rows[index]}, rows.cells.sample_count))
          continue;
        add_usage_site(column.field_id, run.site_group_index,
                       {run.first_site_index + offset, index}, queries);
      }
    }
  }
  return queries;
}

/// Adds the records' fields among `field_ids` that the scan has not read.
void add_unread_fields(const BatchRows& rows, std::span<const FieldId> field_ids,
                       std::vector<UsageQuery>& queries) {
  for (const FieldId field_id : field_ids) {
    if (std::ranges::count(rows.cells.columns, field_id, &FieldColumn::field_id) > 0) continue;
    for (uint32_t index = 0; const SiteRun& run : rows.site_runs) {
      for (uint32_t offset = 0; offset < run.site_count; ++offset, ++index) {
        if (find_field_shape(rows.sites->get_format(index), field_id).get_cell_size() == 0)
          continue;
        add_usage_site(field_id, run.site_group_index, {run.first_site_index + offset, index},
                       queries);
      }
    }
  }
}

}  // namespace

void record_removed_fields(const ScanSnapshot& snapshot, const RowBlock& block) {
  for (size_t index = 0; index < block.batches.size(); ++index) {
    RemovedFields* const removed_fields = snapshot.batches[index].removed_fields.get();
    if (removed_fields == nullptr) continue;
    auto run = block.batches[index].site_runs.begin();
    uint32_t first_index = 0;
    for (const auto& [site_index, field_id] : block.batches[index].cells.omitted_fields) {
      while (site_index >= first_index + run->site_count) first_index += (run++)->site_count;
      removed_fields->add_field(run->site_group_index,
                                run->first_site_index + site_index - first_index, field_id);
    }
  }
}

std::span<const PositionRange> FieldRedactor::get_regions(uint32_t contig_index) const {
  static constexpr PositionRange kWholeContig{.start = -1};
  return request_.regions ? request_.regions->get_ranges(snapshot_.contigs[contig_index].name())
                          : std::span(&kWholeContig, 1);
}

bool FieldRedactor::may_omit_all_sites(const BlockSlices& slices) const {
  const std::span<const PositionRange> regions = get_regions(slices.contig_index);
  for (size_t index = 0; index < slices.batches.size(); ++index) {
    for (const RowSlice& slice : slices.batches[index]) {
      if (!snapshot_.batches[index].needs_span_redaction) return false;
      for (uint32_t offset = 0; offset < slice.sites.range.count; ++offset) {
        const int64_t position = slice.sites.get_position(offset).position;
        if (!find_overlapping_ranges(regions, {position, position + 1}).empty()) return false;
      }
    }
  }
  return true;
}

Result<std::vector<uint32_t>> FieldRedactor::read_spans(size_t batch_index,
                                                        std::span<const RowSlice> slices) {
  const SpanKeys& keys = schemas_[batch_index].span_keys;
  const FieldId field_id = keys.block_length.value_or(0);
  std::vector<uint32_t> spans;
  std::vector<UsageQuery> queries;
  std::vector<UsageQuery> variant_queries;
  visit_sites(slices, [&](const SelectedSites& page, uint32_t site) {
    const SiteBlock& sites = *page.sites;
    const SiteUsage usage{.site_index = page.site_indexes[site],
                          .output_index = static_cast<uint32_t>(spans.size()),
                          .max_value = std::max(1U, sites.reference_lengths[site]),
                          .value = std::max(1U, measure_span(sites, site, keys))};
    spans.push_back(usage.max_value);
    if (usage.value < usage.max_value &&
        find_field_shape(sites.get_format(site), field_id).value_count > 0) {
      const Record record{sites, site, schemas_[batch_index]};
      add_usage_site(field_id, page.site_group_index, usage,
                     record.has_block_alleles() ? queries : variant_queries);
    }
  });
  for (UsageQuery& query : variant_queries) {
    query.call_fields = &schemas_[batch_index].fields;
    queries.push_back(std::move(query));
  }
  FIDELIS_TRY(
      reader_.read_usage(snapshot_.batches[batch_index], UsageKind::kBlockLengths, queries));
  for (const UsageQuery& query : queries) {
    for (const SiteUsage& site : query.sites) spans[site.output_index] = site.value;
  }
  return spans;
}

Status FieldRedactor::shorten_spans(BlockSlices& slices) {
  const std::span<const PositionRange> regions = get_regions(slices.contig_index);
  for (size_t index = 0; index < slices.batches.size(); ++index) {
    if (!snapshot_.batches[index].needs_span_redaction) continue;
    std::vector<uint32_t> spans = FIDELIS_TRY(read_spans(index, slices.batches[index]));
    // The site may also have been located in a chunk that the erasure has replaced since.
    auto span = spans.begin();
    visit_sites(slices.batches[index], [&](const SelectedSites& page, uint32_t site) {
      const int64_t position = page.sites->positions[site];
      if (find_overlapping_ranges(regions, {position, position + *span}).empty()) *span = 0;
      ++span;
    });
    slices.spans[index] = std::move(spans);
  }
  return {};
}

Status FieldRedactor::omit_unused_keys(RowBlock& block) {
  for (size_t index = 0; index < block.batches.size(); ++index) {
    if (!snapshot_.batches[index].needs_key_redaction) continue;
    BatchRows& rows = block.batches[index];
    const CallFields& fields = schemas_[index].fields;
    std::vector<UsageQuery> queries = list_valueless_fields(rows, fields);
    if (const auto& removed_fields = snapshot_.batches[index].removed_fields)
      add_unread_fields(rows, removed_fields->get_field_ids(), queries);
    FIDELIS_TRY(reader_.read_usage(snapshot_.batches[index], UsageKind::kValues, queries));
    std::vector<std::pair<uint32_t, FieldId>> unused_fields;
    for (const UsageQuery& query : queries) {
      for (const SiteUsage& site : query.sites)
        unused_fields.emplace_back(site.output_index, query.field_id);
    }
    if (unused_fields.empty()) continue;
    std::ranges::sort(unused_fields);
    omit_fields(rows, fields, [&](uint32_t site_index, const RecordField& field) {
      return std::ranges::binary_search(unused_fields, std::pair(site_index, field.field_id));
    });
  }
  return {};
}

}  // namespace fidelis
