#include "query/rows/field_redactor.h"

#include <algorithm>

#include "executor/removed_fields.h"
#include "matrix/record.h"
#include "matrix/shape_narrowing.h"
#include "model/profile_version.h"
#include "operators/site_request.h"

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

std::map<size_t, std::vector<bool>> FieldRedactor::select_region_sites(
    const BlockSlices& slices) const {
  const std::span<const PositionRange> regions = get_regions(slices.contig_index);
  std::map<size_t, std::vector<bool>> kept_sites;
  for (size_t index = 0; index < slices.batches.size(); ++index) {
    if (!snapshot_.batches[index].needs_span_redaction) continue;
    std::vector<bool>& is_kept = kept_sites[index];
    visit_sites(slices.batches[index], [&](const SelectedSites& page, uint32_t site) {
      const PositionRange span{page.sites->positions[site], page.sites->get_end(site)};
      is_kept.push_back(!find_overlapping_ranges(regions, span).empty());
    });
  }
  return kept_sites;
}

bool FieldRedactor::omits_all_sites(const BlockSlices& slices) const {
  const auto kept_sites = select_region_sites(slices);
  for (size_t index = 0; index < slices.batches.size(); ++index) {
    if (kept_sites.contains(index) ? std::ranges::count(kept_sites.at(index), true) > 0
                                   : !slices.batches[index].empty())
      return false;
  }
  return true;
}

Status FieldRedactor::shorten_spans(size_t batch_index, SelectedSites& page) {
  const RecordSchema& schema = schemas_[batch_index];
  const FieldId field_id = schema.span_keys.block_length.value_or(0);
  const bool has_variant_lengths =
      snapshot_.batches[batch_index].manifest->profile_version() >= kVariantLengthProfileVersion;
  const SiteBlock& sites = *page.sites;
  std::vector<uint32_t> spans = sites.reference_lengths;
  std::vector<UsageQuery> queries;
  std::vector<UsageQuery> variant_queries;
  for (uint32_t site = 0; site < sites.get_site_count(); ++site) {
    const SiteUsage usage{.site_index = page.site_indexes[site],
                          .output_index = site,
                          .max_value = std::max(1U, spans[site]),
                          .value = std::max(1U, measure_span(sites, site, schema.span_keys))};
    const Record record{sites, site, schema};
    if (usage.value < usage.max_value && record.has_block_length() &&
        (has_variant_lengths || record.has_block_alleles())) {
      add_usage_site(field_id, page.site_group_index, usage,
                     record.has_block_alleles() ? queries : variant_queries);
    } else if (spans[site] == SiteRequest::kUnboundedSpan) {
      spans[site] = usage.value;
    }
  }
  for (UsageQuery& query : variant_queries) {
    query.call_fields = &schema.fields;
    queries.push_back(std::move(query));
  }
  FIDELIS_TRY(
      reader_.read_usage(snapshot_.batches[batch_index], UsageKind::kBlockLengths, queries));
  for (const UsageQuery& query : queries) {
    for (const SiteUsage& site : query.sites) spans[site.output_index] = site.value;
  }
  if (spans == sites.reference_lengths) return {};
  // The page may be in the client's cache.
  const auto shortened_sites = std::make_shared<SiteBlock>(sites);
  shortened_sites->reference_lengths = std::move(spans);
  page.sites = shortened_sites;
  return {};
}

std::function<Status(SelectedSites&)> FieldRedactor::make_span_function(size_t batch_index) {
  return
      [this, batch_index, weak_lifetime = std::weak_ptr(lifetime_)](SelectedSites& page) -> Status {
        const std::shared_ptr<Lifetime> lifetime = weak_lifetime.lock();
        if (!lifetime) return Error{ErrorCode::kCancelled, "the query has ended"};
        return shorten_spans(batch_index, page);
      };
}

FieldRedactor::~FieldRedactor() {
  cancel_reads();
  const std::future<void> end = lifetime_->end.get_future();
  lifetime_.reset();
  end.wait();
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
