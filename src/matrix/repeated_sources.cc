#include "matrix/repeated_sources.h"

#include <algorithm>
#include <unordered_map>

namespace fidelis {

std::span<const AlleleSource> RepeatedSourceIndex::find_sources(uint32_t batch_index,
                                                                uint32_t site_index) {
  if (plan_.batches[batch_index].sample_count == 0) return {};
  batches_.resize(plan_.batches.size());
  std::optional<SourcesBySite>& sources = batches_[batch_index];
  if (!sources) sources = index_batch(batch_index);
  const auto found = sources->find(site_index);
  if (found == sources->end()) return {};
  return found->second;
}

RepeatedSourceIndex::SourcesBySite RepeatedSourceIndex::index_batch(uint32_t batch_index) const {
  const SiteBlock& sites = *block_.batches[batch_index].sites;
  const auto hash_allele = [](const NormalizedAllele& allele) { return allele.compute_hash(); };
  std::unordered_map<NormalizedAllele, std::vector<AlleleSource>, decltype(hash_allele)> listings;
  std::vector<NormalizedAllele> alleles;
  int64_t earlier_end = std::numeric_limits<int64_t>::min();
  for (uint32_t site = 0; site < sites.get_site_count(); ++site) {
    const Record record = plan_.get_record(block_, batch_index, site);
    const int64_t end = std::max(record.get_reference_end(), record.get_position() + 1);
    // Records can list one allele only if their REF bases overlap.
    const bool has_overlap = record.get_position() < earlier_end ||
                             (site + 1 < sites.get_site_count() && sites.positions[site + 1] < end);
    earlier_end = std::max(earlier_end, end);
    if (!has_overlap || !plan_.batches[batch_index].passes_filters(sites, site)) continue;
    record.normalize_alleles(alleles);
    for (uint32_t index = 0; index < alleles.size(); ++index) {
      if (alleles[index].kind != AlleleKind::kUnspecified)
        listings[std::move(alleles[index])].push_back({batch_index, site, index + 1});
    }
  }
  SourcesBySite result;
  for (const auto& [allele, sources] : listings) {
    for (const AlleleSource& source : sources) {
      for (const AlleleSource& other : sources) {
        if (other.site_index != source.site_index) result[source.site_index].push_back(other);
      }
    }
  }
  return result;
}

}  // namespace fidelis
