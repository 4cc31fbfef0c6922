#include "query/scan/block_span_check.h"

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "matrix/record.h"
#include "model/record_span.h"
#include "query/scan/dependent_scan.h"

namespace fidelis {
namespace {

/// Returns where a block may start that reaches into `regions`, or covers a row of another batch.
std::optional<RegionSet> list_checked_regions(const std::optional<RegionSet>& regions,
                                              bool has_other_batches) {
  if (!regions) return has_other_batches ? std::nullopt : std::optional(RegionSet());
  RegionSet::RangesByContig checked_ranges;
  for (const auto& [contig, ranges] : regions->get_contigs()) {
    if (ranges.empty()) continue;
    const int64_t end = has_other_batches ? PositionRange().end : ranges.back().start;
    if (end > 0) checked_ranges[contig].push_back({0, end});
  }
  return RegionSet(std::move(checked_ranges));
}

Status check_sites(const SiteBlock& sites, const proto::Manifest& manifest,
                   const RecordSchema& schema, std::string_view contig) {
  for (uint32_t index = 0; index < sites.get_site_count(); ++index) {
    if (sites.structural_info.pair_counts[index] == 0 &&
        Record{sites, index, schema}.is_reference_block()) {
      return make_error(ErrorCode::kFailedPrecondition,
                        "batch \"{}\" has a reference block with FORMAT/LEN and no END at {}:{}, "
                        "whose span an earlier version did not store; export the batch alone with "
                        "`view --batch` and no regions, withdraw it, and ingest it again",
                        manifest.batch_name(), contig, sites.positions[index] + 1);
    }
  }
  return {};
}

}  // namespace

Status check_block_spans(ScanClient& client, const ScanRequest& request,
                         const ScanSnapshot& snapshot) {
  // Ingest and erasure select records by POS alone.
  if (request.traffic_class != proto::TRAFFIC_CLASS_SCAN) return {};
  for (const ScanBatch& batch : snapshot.batches) {
    const proto::Manifest& manifest = *batch.manifest;
    if (!lacks_block_spans(manifest)) continue;
    // The result is empty for the scan below, which ends the recursion.
    const auto regions = list_checked_regions(request.regions, snapshot.batches.size() > 1);
    if (regions && regions->get_contigs().empty()) continue;
    const std::unique_ptr<Scan> scan =
        FIDELIS_TRY(open_dependent_scan(client, {manifest.attempt_id()},
                                        {.regions = regions,
                                         .batch_names = {manifest.batch_name()},
                                         .freeze_name = request.freeze_name,
                                         .field_names = std::vector<std::string>(),
                                         .site_columns = kSiteAlleles | kSiteStructuralInfo,
                                         .loads_sample_names = false,
                                         .memory_limit_bytes = request.memory_limit_bytes}));
    const RecordSchema schema = make_record_schema(manifest);
    FIDELIS_TRY(scan->consume_blocks([&](const RowBlock& block) {
      return check_sites(*block.batches[0].sites, manifest, schema,
                         scan->get_snapshot().contigs[block.contig_index].name());
    }));
  }
  return {};
}

}  // namespace fidelis
