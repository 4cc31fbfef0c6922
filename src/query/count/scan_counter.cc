#include "query/count/scan_counter.h"

#include <algorithm>

namespace fidelis {
namespace {

/// Returns how many sites of `rows` are in `segment`.
size_t visit_batch_rows(const BatchRows& rows, const SiteSegment& segment,
                        const SegmentSiteVisitor& visit_site) {
  const std::vector<uint32_t>& site_indexes = segment.site_indexes;
  size_t counted_site_count = 0;
  uint32_t first_cell_site = 0;
  for (const SiteRun& run : rows.site_runs) {
    for (auto site = std::ranges::lower_bound(site_indexes, run.first_site_index);
         run.site_group_index == segment.site_group_index && site != site_indexes.end() &&
         *site < run.first_site_index + run.site_count;
         ++site, ++counted_site_count) {
      visit_site(site - site_indexes.begin(), rows.cells,
                 first_cell_site + *site - run.first_site_index);
    }
    first_cell_site += run.site_count;
  }
  return counted_site_count;
}

}  // namespace

ScanRequest make_segment_request(const SiteSegment& segment) {
  return {.regions = RegionSet(segment.regions),
          .field_names = {{std::string(kGenotypeFieldName)}},
          .site_columns = kSiteCore,
          .is_ordered = false,
          .memory_limit_bytes = size_t{128} << 20};
}

Status visit_segment_sites(Scan& scan, const SiteSegment& segment,
                           const SegmentSiteVisitor& visit_site) {
  size_t counted_site_count = 0;
  FIDELIS_TRY(scan.consume_blocks([&](const RowBlock& block) -> Status {
    counted_site_count += visit_batch_rows(block.batches[0], segment, visit_site);
    return {};
  }));
  if (counted_site_count != segment.site_indexes.size()) {
    return make_error(ErrorCode::kCorruption,
                      "a scan missed sites: batch=\"{}\" site_group_index={} expected={} actual={}",
                      scan.get_snapshot().batches[0].manifest->batch_name(),
                      segment.site_group_index, segment.site_indexes.size(), counted_site_count);
  }
  return {};
}

Status count_segment_by_scan(ScanClient& client, const ScanCountRequest& request,
                             const SiteSegment& segment, GenotypeCounts& counts) {
  ScanRequest scan_request = make_segment_request(segment);
  scan_request.batch_names = {request.batch_name};
  scan_request.traffic_class = request.traffic_class;
  const std::unique_ptr<Scan> scan = FIDELIS_TRY(client.open_scan(std::move(scan_request)));
  const std::vector<ScanBatch>& batches = scan->get_snapshot().batches;
  // Every sample has been withdrawn.
  if (batches.empty()) return {};
  if (batches[0].manifest->attempt_id() != request.attempt_id) {
    return make_error(ErrorCode::kFailedPrecondition, "batch \"{}\" has been withdrawn",
                      request.batch_name);
  }
  const CallFields fields = make_record_schema(*batches[0].manifest).fields;
  return visit_segment_sites(
      *scan, segment, [&](uint32_t index, const CellBlock& cells, uint32_t cell_site_index) {
        counts.add_genotypes(segment.first_output_index + index, cells, cell_site_index, fields, 0);
      });
}

}  // namespace fidelis
