#include "query/plan/batch_probe.h"

#include <algorithm>

namespace fidelis {
namespace {

struct ReadableSpans {
  RegionSet::RangesByContig ranges;
  std::set<std::string> incomplete_contigs;
};

/// Reads each span of `manifest` that `probe` overlaps.
Result<ReadableSpans> find_readable_spans(const BatchProbe& probe,
                                          const proto::Manifest& manifest) {
  ReadableSpans spans;
  for (const proto::SiteGroup& group : manifest.site_groups()) {
    for (const proto::SiteSpan& span : group.spans()) {
      const std::string& contig = manifest.contigs(static_cast<int>(span.contig_index())).name();
      if (probe.regions && probe.regions->get_ranges(contig).empty()) continue;
      const PositionRange range{std::max<int64_t>(span.first_position(), 0),
                                std::max<int64_t>(span.last_position(), 0) + 1};
      RegionSet::RangesByContig ranges;
      ranges[contig].push_back(range);
      const Status status = FIDELIS_TRY(probe.open_scan(RegionSet(std::move(ranges))))
                                ->consume_blocks([](const RowBlock&) { return Status(); });
      if (status.has_code(ErrorCode::kCorruption)) {
        spans.incomplete_contigs.insert(contig);
        continue;
      }
      FIDELIS_TRY(status);
      spans.ranges[contig].push_back(range);
    }
  }
  return spans;
}

}  // namespace

Status run_batch_probe(const BatchProbe& probe, const ScanRequest& query) {
  std::unique_ptr<Scan> scan = FIDELIS_TRY(probe.open_scan(probe.regions));
  Status status = probe.consume_scan(*scan, {});
  // The chunks behind kUnavailable may return, and must then give the same result.
  if (!status.has_code(ErrorCode::kCorruption) || !query.regions) return status;
  const auto manifest = scan->get_snapshot().batches.at(0).manifest;
  scan.reset();
  ReadableSpans spans = FIDELIS_TRY(find_readable_spans(probe, *manifest));
  const auto is_lost = [&](const std::string& contig) { return !spans.ranges.contains(contig); };
  if (spans.ranges.empty() ||
      (probe.regions && std::ranges::any_of(spans.incomplete_contigs, is_lost))) {
    return status;
  }
  scan = FIDELIS_TRY(probe.open_scan(RegionSet(std::move(spans.ranges))));
  Status partial_status = probe.consume_scan(*scan, spans.incomplete_contigs);
  return partial_status.has_code(ErrorCode::kCorruption) ? status : partial_status;
}

}  // namespace fidelis
