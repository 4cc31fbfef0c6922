#include "matrix/sample_ploidies.h"

#include <algorithm>

#include "matrix/reference_assumption.h"

namespace fidelis {

SamplePloidies::SamplePloidies(const proto::Manifest& manifest,
                               std::span<const uint32_t> sample_indexes)
    : manifest_(&manifest), has_samples_(!sample_indexes.empty()) {
  std::vector<bool> has_chromosome_y(sample_indexes.size(), !has_batch_profile(manifest));
  for (const proto::PloidyZone& zone : manifest.ploidy_zones()) {
    const PloidyZones zones(zone.contig(), 0, manifest.contigs());
    uint8_t& max_ploidy = max_ploidies_[{zone.contig(), zone.start()}];
    const bool needs_one_sample = zones.is_autosome() && zone.ploidies().size() == 1;
    for (size_t index = 0; index < sample_indexes.size(); ++index) {
      const uint8_t ploidy = get_zone_ploidy(zone, sample_indexes[index]);
      max_ploidy = std::max(max_ploidy, ploidy);
      if (needs_one_sample) break;
      if (zones.is_chromosome_y() ? ploidy != kUnknownPloidy
                                  : zones.is_chromosome_x() && ploidy == 1)
        has_chromosome_y[index] = true;
    }
  }
  for (uint32_t index = 0; index < has_chromosome_y.size(); ++index) {
    if (has_chromosome_y[index]) chromosome_y_samples_.push_back(index);
  }
}

uint8_t SamplePloidies::find_max_ploidy(const proto::Contig& contig, int64_t position) const {
  if (!has_samples_) return kUnknownPloidy;
  const PloidyZones zones(contig.name(), contig.length(), manifest_->contigs());
  const PositionRange zone = zones.find_zone(position);
  const auto recorded = max_ploidies_.find({contig.name(), zone.start});
  return recorded == max_ploidies_.end() ? zones.get_default_ploidy(zone) : recorded->second;
}

}  // namespace fidelis
