#include "query/plan/region_context.h"

#include <algorithm>

#include "matrix/record.h"

namespace fidelis {
namespace {

RegionSet::RangesByContig list_edges(const RegionSet& regions) {
  RegionSet::RangesByContig edges;
  for (const auto& [contig, ranges] : regions.get_contigs()) {
    if (ranges.size() > 1) edges[contig].reserve(2 * ranges.size());
    for (const auto [start, end] : ranges) {
      if (start > 0)
        edges[contig].push_back({start, start + std::min(end - start, kPrecedingContextLength)});
      if (end != PositionRange().end) edges[contig].push_back({end - 1, end});
    }
  }
  return edges;
}

ScanSnapshot make_site_snapshot(const ScanSnapshot& snapshot) {
  ScanSnapshot result = snapshot;
  for (ScanBatch& batch : result.batches) batch.field_ids.clear();
  return result;
}

bool contains_range(std::span<const PositionRange> regions, PositionRange range) {
  const auto overlapping = find_overlapping_ranges(regions, range);
  return !overlapping.empty() && overlapping[0].start <= range.start &&
         range.end <= overlapping[0].end;
}

void add_context_ranges(const SiteBlock& sites, const RecordSchema& schema, RowForm row_form,
                        std::span<const PositionRange> regions, std::vector<PositionRange>& ranges,
                        std::vector<PositionRange>& long_spans) {
  for (uint32_t index = 0; index < sites.get_site_count(); ++index) {
    if (Record{sites, index, schema}.is_reference_block()) continue;
    const PositionRange span{sites.positions[index], sites.get_end(index)};
    if (span.end - span.start > kMaxContextLength) long_spans.push_back(span);
    PositionRange range{get_context_start(sites, index), get_context_end(sites, index)};
    // A complex allele that ends before the regions may join this record's row.
    if (row_form == RowForm::kMerged && !contains_range(regions, {span.start, span.start + 1}))
      range.start = span.start - kPrecedingContextLength;
    range.start = std::max(range.start, std::min<int64_t>(span.start, 0));
    if (!contains_range(regions, range)) {
      ranges.push_back(range);
    }
  }
}

bool covers_regions(const ScanBatch& batch, const RegionSet& regions) {
  const proto::Manifest& manifest = *batch.manifest;
  std::vector<bool> is_listed(manifest.site_groups_size());
  for (const proto::LocatedSlot& located : batch.slots) {
    if (const uint32_t index = located.slot().site_group_index(); index < is_listed.size()) {
      is_listed[index] = true;
    }
  }
  const auto overlaps_regions = [&](const proto::SiteSpan& span) {
    const std::string& contig = manifest.contigs(static_cast<int>(span.contig_index())).name();
    return !find_overlapping_ranges(regions.get_ranges(contig),
                                    {span.first_position(), span.max_end()})
                .empty();
  };
  for (int index = 0; index < manifest.site_groups_size(); ++index) {
    if (!is_listed[index] &&
        std::ranges::any_of(manifest.site_groups(index).spans(), overlaps_regions)) {
      return false;
    }
  }
  return true;
}

}  // namespace

Result<RegionContext> find_region_context(ScanClient& client, const ScanRequest& request,
                                          const ScanSnapshot& snapshot, RowForm row_form) {
  RegionSet::RangesByContig edges = list_edges(*request.regions);
  if (edges.empty()) return RegionContext();
  ScanRequest edge_request = request;
  edge_request.regions = RegionSet(std::move(edges));
  edge_request.site_columns = kSiteAlleles | kSiteStructuralInfo;
  edge_request.is_ordered = false;
  const std::unique_ptr<Scan> scan =
      FIDELIS_TRY(client.open_pinned_scan(std::move(edge_request), make_site_snapshot(snapshot)));
  std::vector<RecordSchema> schemas;
  schemas.reserve(snapshot.batches.size());
  for (const ScanBatch& batch : snapshot.batches)
    schemas.push_back(make_record_schema(*batch.manifest));
  RegionSet::RangesByContig ranges;
  RegionSet::RangesByContig long_spans;
  FIDELIS_TRY(scan->consume_blocks([&](const RowBlock& block) {
    const std::string& contig = snapshot.contigs[block.contig_index].name();
    for (size_t index = 0; index < schemas.size(); ++index) {
      add_context_ranges(*block.batches[index].sites, schemas[index], row_form,
                         request.regions->get_ranges(contig), ranges[contig], long_spans[contig]);
    }
    return Status();
  }));
  const auto has_no_range = [](const auto& entry) { return entry.second.empty(); };
  std::erase_if(ranges, has_no_range);
  std::erase_if(long_spans, has_no_range);
  return RegionContext{RegionSet(std::move(ranges)), RegionSet(std::move(long_spans)),
                       scan->get_stats()};
}

bool covers_regions(const ScanSnapshot& snapshot, const RegionSet& regions) {
  return std::ranges::all_of(
      snapshot.batches, [&](const ScanBatch& batch) { return covers_regions(batch, regions); });
}

RegionSet unite_regions(const RegionSet& left, const RegionSet& right) {
  RegionSet::RangesByContig united = left.get_contigs();
  for (const auto& [contig, ranges] : right.get_contigs()) {
    std::ranges::copy(ranges, std::back_inserter(united[contig]));
  }
  return RegionSet(std::move(united));
}

}  // namespace fidelis
