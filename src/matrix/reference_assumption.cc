#include "matrix/reference_assumption.h"

#include <algorithm>

namespace fidelis {
namespace {

uint64_t find_contig_length(const proto::Manifest& manifest, std::string_view name) {
  const auto contig = std::ranges::find(manifest.contigs(), name, &proto::Contig::name);
  return contig == manifest.contigs().end() ? 0 : contig->length();
}

}  // namespace

bool ReferenceAssumption::Contig::is_callable(PositionRange range) const {
  if (!callable_bounds) return true;
  const auto next = std::ranges::upper_bound(*callable_bounds, range.start);
  return (next - callable_bounds->begin()) % 2 == 1 && next != callable_bounds->end() &&
         range.end <= *next;
}

ReferenceAssumption::ReferenceAssumption(std::shared_ptr<const proto::Manifest> manifest,
                                         std::vector<uint32_t> sample_indexes)
    : manifest_(std::move(manifest)),
      sample_indexes_(std::move(sample_indexes)),
      diploid_calls_(std::make_shared<ReferenceCalls>(
          std::vector<uint8_t>(sample_indexes_.size(), 2), manifest_->is_fully_phased())) {
  std::vector<bool> has_records(manifest_->contigs_size());
  for (const proto::SiteGroup& group : manifest_->site_groups()) {
    for (const proto::SiteSpan& span : group.spans()) {
      if (span.contig_index() >= has_records.size() || has_records[span.contig_index()]) continue;
      has_records[span.contig_index()] = true;
      const proto::Contig& stored = manifest_->contigs(static_cast<int>(span.contig_index()));
      Contig contig{PloidyZones(stored.name(), stored.length())};
      if (!manifest_->callable_ranges().empty()) contig.callable_bounds.emplace();
      contigs_.emplace(stored.name(), std::move(contig));
    }
  }
  for (const proto::ContigRanges& ranges : manifest_->callable_ranges()) {
    auto contig = contigs_.find(ranges.contig());
    if (contig == contigs_.end()) {
      // Only the zones of chrX depend on the length.
      PloidyZones zones(ranges.contig(), 0);
      if (zones.is_chromosome_x())
        zones = {ranges.contig(), find_contig_length(*manifest_, ranges.contig())};
      contig =
          contigs_.emplace(ranges.contig(), Contig{.zones = zones, .has_records = false}).first;
    }
    contig->second.callable_bounds.emplace(ranges.bounds().data(), ranges.bounds().size());
  }
  for (const proto::PloidyZone& zone : manifest_->ploidy_zones()) {
    if (const auto contig = contigs_.find(zone.contig()); contig != contigs_.end()) {
      contig->second.recorded_zones.emplace(zone.start(), &zone);
    }
  }
}

const ReferenceAssumption::Contig* ReferenceAssumption::find_contig(std::string_view name) const {
  const auto contig = contigs_.find(name);
  return contig == contigs_.end() ? nullptr : &contig->second;
}

ReferenceAssumption::CallRange ReferenceAssumption::find_calls(const Contig& contig,
                                                               int64_t position) const {
  const PositionRange range = contig.zones.find_zone(position);
  const auto recorded = contig.recorded_zones.find(range.start);
  if (recorded == contig.recorded_zones.end()) {
    if (contig.zones.get_default_ploidy(range) != kUnknownPloidy) return {range, diploid_calls_};
    return {range, nullptr};
  }
  const MutexLock lock(mutex_);
  if (latest_zone_ != recorded->second || position < latest_calls_.range.start ||
      position >= latest_calls_.range.end) {
    latest_zone_ = recorded->second;
    latest_calls_ = select_calls(*latest_zone_, range, position);
  }
  return latest_calls_;
}

ReferenceAssumption::CallRange ReferenceAssumption::select_calls(const proto::PloidyZone& zone,
                                                                 PositionRange range,
                                                                 int64_t position) const {
  const ByteSpan stored = view_as_bytes(zone.ploidies());
  std::vector<uint8_t> ploidies;
  ploidies.reserve(sample_indexes_.size());
  for (const uint32_t sample_index : sample_indexes_)
    ploidies.push_back(get_zone_ploidy(zone, sample_index));
  bool has_known_ploidy = std::ranges::count(stored, kUnknownPloidy) < std::ssize(stored);
  const bool needs_all_exceptions = !has_known_ploidy;
  for (const proto::PloidyException& exception : zone.exceptions()) {
    const auto sample = std::ranges::equal_range(sample_indexes_, exception.sample_index());
    if (sample.empty() && !needs_all_exceptions) continue;
    for (const int64_t bound : {exception.start(), exception.end()}) {
      if (bound <= position) range.start = std::max(range.start, bound);
      if (bound > position) range.end = std::min(range.end, bound);
    }
    if (position < exception.start() || position >= exception.end()) continue;
    has_known_ploidy = true;
    if (!sample.empty()) ploidies[sample.begin() - sample_indexes_.begin()] = exception.ploidy();
  }
  if (!has_known_ploidy) return {range, nullptr};
  return {range, std::make_shared<ReferenceCalls>(ploidies, manifest_->is_fully_phased())};
}

}  // namespace fidelis
