#include "query/plan/block_span_check.h"

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "executor/snapshot_token.h"
#include "matrix/block_cells.h"
#include "matrix/record.h"
#include "model/profile_version.h"
#include "model/record_span.h"

namespace fidelis {
namespace {

constexpr std::string_view kSpanRemedy =
    "whose span an earlier version did not store; export the batch alone with "
    "`view --batch` and no regions, withdraw it, and ingest it again";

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
      return make_error(
          ErrorCode::kFailedPrecondition,
          "batch \"{}\" has a reference block with FORMAT/LEN and no END at {}:{}, {}",
          manifest.batch_name(), contig, sites.positions[index] + 1, kSpanRemedy);
    }
  }
  return {};
}

Result<std::unique_ptr<Scan>> open_batch_scan(ScanClient& client, const ScanRequest& request,
                                              const proto::Manifest& manifest,
                                              std::optional<RegionSet> regions,
                                              std::span<const FieldId> field_ids) {
  std::vector<std::string> field_names;
  for (const FieldId field_id : field_ids)
    field_names.push_back(manifest.format_keys(field_id).name());
  return client.open_scan(
      {.regions = std::move(regions),
       .batch_names = {manifest.batch_name()},
       .freeze_name = request.freeze_name,
       .snapshot_token = make_batch_token(manifest.attempt_id(), manifest.batch_name()),
       .field_names = std::move(field_names),
       .site_columns = kSiteAlleles | kSiteStructuralInfo,
       .loads_sample_names = false,
       .memory_limit_bytes = request.memory_limit_bytes});
}

/// Returns each contig of `regions` from its start to the end of its last region.
std::optional<RegionSet> extend_to_contig_starts(const std::optional<RegionSet>& regions) {
  if (!regions) return std::nullopt;
  RegionSet::RangesByContig extended;
  for (const auto& [contig, ranges] : regions->get_contigs()) {
    if (!ranges.empty()) extended[contig].push_back({.end = ranges.back().end});
  }
  return RegionSet(std::move(extended));
}

/// Returns, per contig, one range with all records whose span may lack their FORMAT/LEN.
Result<RegionSet> find_length_records(Scan& scan, const RecordSchema& schema,
                                      bool includes_blocks) {
  RegionSet::RangesByContig ranges;
  FIDELIS_TRY(scan.consume_blocks([&](const RowBlock& block) {
    const SiteBlock& sites = *block.batches[0].sites;
    for (uint32_t index = 0; index < sites.get_site_count(); ++index) {
      const Record record{sites, index, schema};
      if (!record.has_block_length() || (!includes_blocks && record.has_block_alleles())) continue;
      auto& contig_ranges = ranges[scan.get_snapshot().contigs[block.contig_index].name()];
      if (contig_ranges.empty()) contig_ranges.push_back({.start = record.get_position()});
      contig_ranges[0].end = record.get_position() + 1;
    }
    return Status();
  }));
  return RegionSet(std::move(ranges));
}

}  // namespace

Status check_length_spans(ScanClient& client, const ScanRequest& request, const ScanBatch& batch,
                          bool derives_cells) {
  const proto::Manifest& manifest = *batch.manifest;
  if (batch.ignores_block_lengths || (!derives_cells && !request.regions)) return {};
  if (manifest.profile_version() >= kVariantLengthProfileVersion || !find_field_id(manifest, "LEN"))
    return {};
  const RecordSchema schema = make_record_schema(manifest);
  std::unique_ptr<Scan> scan = FIDELIS_TRY(
      open_batch_scan(client, request, manifest, extend_to_contig_starts(request.regions), {}));
  RegionSet records = FIDELIS_TRY(find_length_records(*scan, schema, lacks_block_spans(manifest)));
  if (records.get_contigs().empty()) return {};
  scan = FIDELIS_TRY(open_batch_scan(client, request, manifest, std::move(records),
                                     schema.fields.list_field_ids()));
  return scan->consume_blocks([&](const RowBlock& block) -> Status {
    const BatchRows& rows = block.batches[0];
    const std::string& contig = scan->get_snapshot().contigs[block.contig_index].name();
    for (uint32_t index = 0; index < rows.sites->get_site_count(); ++index) {
      const int64_t position = rows.sites->positions[index];
      const PositionRange excess{
          rows.sites->get_end(index),
          position + find_max_reference_length(rows.cells, index, schema.fields)};
      const auto is_requested = [&](PositionRange range) {
        return !request.regions ||
               !find_overlapping_ranges(request.regions->get_ranges(contig), range).empty();
      };
      if (excess.start >= excess.end || !is_requested(excess)) continue;
      const bool is_in_earlier_shard = request.shard && request.shard->start_contig == contig &&
                                       position < request.shard->start_position;
      if (!derives_cells && (is_in_earlier_shard || is_requested({position, excess.start})))
        continue;
      return make_error(ErrorCode::kFailedPrecondition,
                        "batch \"{}\" has a reference call with FORMAT/LEN at {}:{}, {}",
                        manifest.batch_name(), contig, position + 1, kSpanRemedy);
    }
    return {};
  });
}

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
        FIDELIS_TRY(open_batch_scan(client, request, manifest, regions, {}));
    const RecordSchema schema = make_record_schema(manifest);
    FIDELIS_TRY(scan->consume_blocks([&](const RowBlock& block) {
      return check_sites(*block.batches[0].sites, manifest, schema,
                         scan->get_snapshot().contigs[block.contig_index].name());
    }));
  }
  return {};
}

}  // namespace fidelis
