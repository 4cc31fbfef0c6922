#include "matrix/reference_assumption.h"

#include <algorithm>

namespace fidelis {
namespace {

/// An earlier release cut another species' autosomes 23 and 24 into the zones of chrX and chrY.
bool is_obsolete_zone(const proto::PloidyZone& zone, const PloidyZones& zones) {
  return zones.is_autosome() && ContigNaming::may_be_code(normalize_contig_name(zone.contig())) &&
         (zone.start() != zones.find_zone(0).start ||
          zone.ploidies().find(static_cast<char>(kUnknownPloidy)) != std::string::npos);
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
      contigs_.emplace(stored.name(),
                       Contig{PloidyZones(stored.name(), stored.length(), manifest_->contigs())});
    }
  }
  if (!manifest_->callable_ranges().empty()) add_callable_ranges();
  for (const proto::PloidyZone& zone : manifest_->ploidy_zones()) {
    const auto contig = contigs_.find(zone.contig());
    if (contig != contigs_.end() && !is_obsolete_zone(zone, contig->second.zones))
      contig->second.recorded_zones.emplace(zone.start(), &zone);
  }
  if (!manifest_->callable_ranges().empty()) infer_autosomal_ploidies();
}

void ReferenceAssumption::infer_autosomal_ploidies() {
  // The manifest has no zone for an autosome on which every sample is diploid.
  std::vector<const proto::PloidyZone*> zones;
  size_t autosome_count = 0;
  for (const auto& [name, contig] : contigs_) {
    if (!contig.has_records || !contig.zones.is_autosome()) continue;
    ++autosome_count;
    if (!contig.recorded_zones.empty()) zones.push_back(contig.recorded_zones.begin()->second);
  }
  if (2 * zones.size() < autosome_count || zones.empty()) return;
  std::vector<uint8_t> ploidies;
  for (const uint32_t sample_index : sample_indexes_) {
    std::map<uint8_t, size_t> contig_counts = {{2, autosome_count - zones.size()}};
    for (const proto::PloidyZone* zone : zones)
      ++contig_counts[get_zone_ploidy(*zone, sample_index)];
    const auto [ploidy, contig_count] =
        *std::ranges::max_element(contig_counts, {}, &std::pair<const uint8_t, size_t>::second);
    ploidies.push_back(2 * contig_count > autosome_count ? ploidy : kUnknownPloidy);
  }
  unrecorded_calls_ = std::make_shared<ReferenceCalls>(ploidies, manifest_->is_fully_phased());
}

void ReferenceAssumption::add_callable_ranges() {
  std::vector<std::reference_wrapper<const proto::Contig>> chromosomes;
  for (const proto::Contig& contig : manifest_->contigs()) {
    if (contig.name().size() <= kMaxChromosomeNameSize || contigs_.contains(contig.name()))
      chromosomes.emplace_back(contig);
  }
  const ContigFinder finder(chromosomes);
  // Several names, such as PLINK's 23 and 25, may give ranges of one contig.
  RegionSet::RangesByContig ranges_by_contig;
  const auto add_ranges = [&](std::string_view name, uint64_t length,
                              const proto::ContigRanges& ranges) {
    contigs_.try_emplace(name, Contig{.zones = {name, length, chromosomes}, .has_records = false});
    std::vector<PositionRange>& added = ranges_by_contig[std::string(name)];
    for (int index = 0; index + 1 < ranges.bounds_size(); index += 2)
      added.push_back({ranges.bounds(index), ranges.bounds(index + 1)});
  };
  for (const proto::ContigRanges& ranges : manifest_->callable_ranges()) {
    const std::vector<const proto::Contig*> found = finder.list_contigs(ranges.contig());
    if (found.empty()) add_ranges(ranges.contig(), 0, ranges);
    for (const proto::Contig* contig : found) add_ranges(contig->name(), contig->length(), ranges);
  }
  const RegionSet regions(std::move(ranges_by_contig));
  for (auto& [name, contig] : contigs_) {
    contig.callable_bounds.emplace().reserve(2 * regions.get_ranges(name).size());
    for (const PositionRange range : regions.get_ranges(name))
      contig.callable_bounds->insert(contig.callable_bounds->end(), {range.start, range.end});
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
  if (!contig.has_records && contig.zones.is_autosome()) return {range, unrecorded_calls_};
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
