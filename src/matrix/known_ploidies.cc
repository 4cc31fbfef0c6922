#include "matrix/known_ploidies.h"

#include <fmt/core.h>

#include <algorithm>

#include "matrix/ploidy_zones.h"
#include "model/name_index.h"
#include "model/region_set.h"

namespace fidelis {

std::map<std::string, std::string> list_known_ploidies(
    const proto::Manifest& manifest,
    const google::protobuf::RepeatedPtrField<proto::PloidyZone>& zones) {
  std::map<std::string, std::string> ranges_by_contig;
  const auto contigs = index_by_name(manifest.contigs());
  for (const proto::PloidyZone& zone : zones) {
    const bool is_known =
        zone.ploidies().find_first_not_of(static_cast<char>(kUnknownPloidy)) != std::string::npos;
    // A withdrawal removes a zone in which all remaining samples have the default.
    if (is_known && PloidyZones(zone.contig(), 0, manifest.contigs()).is_autosome()) continue;
    const auto contig = contigs.find(zone.contig());
    const PloidyZones borders(zone.contig(), contig == contigs.end() ? 0 : contig->second->length(),
                              manifest.contigs());
    if (is_known && borders.get_default_ploidy(borders.find_zone(zone.start())) != kUnknownPloidy)
      continue;
    std::string& text = ranges_by_contig[zone.contig()];
    text += fmt::format("{} {};", zone.start(), is_known);
    if (is_known) continue;
    RegionSet::RangesByContig ranges;
    for (const auto& exception : zone.exceptions()) {
      ranges[zone.contig()].push_back({exception.start(), exception.end()});
    }
    const RegionSet merged(std::move(ranges));
    for (const auto [start, end] : merged.get_ranges(zone.contig())) {
      text += fmt::format("{}-{};", start, end);
    }
  }
  return ranges_by_contig;
}

}  // namespace fidelis
