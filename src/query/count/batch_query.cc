#include "query/count/batch_query.h"

#include <map>

#include "operators/tile_counts.h"

namespace fidelis {
namespace {

/// Sites up to this far apart share a region, since a scan reads whole codec units anyway.
constexpr uint64_t kMaxRegionGapSiteCount = 16;

std::vector<SiteSegment> list_segments(std::span<const CountedSite> sites,
                                       std::span<const proto::Contig> contigs) {
  std::vector<SiteSegment> segments;
  PositionRange* region = nullptr;
  for (uint32_t index = 0; index < sites.size(); ++index) {
    const CountedSite& site = sites[index];
    const auto site_group_index = static_cast<uint32_t>(site.key >> 32);
    if (segments.empty() || segments.back().site_group_index != site_group_index ||
        segments.back().site_indexes.size() == kMaxCountedSiteCount) {
      segments.push_back({.site_group_index = site_group_index, .first_output_index = index});
      region = nullptr;
    }
    if (region == nullptr || site.contig_index != sites[index - 1].contig_index ||
        site.position < sites[index - 1].position ||
        site.key > sites[index - 1].key + kMaxRegionGapSiteCount) {
      region = &segments.back().regions[contigs[site.contig_index].name()].emplace_back(
          PositionRange{.start = site.position});
    }
    region->end = site.position + 1;
    segments.back().site_indexes.push_back(static_cast<uint32_t>(site.key));
  }
  return segments;
}

}  // namespace

void CountTask::add_tallies(std::span<const SiteTally> tallies, BatchCounts& counts) const {
  for (size_t index = 0; index < tallies.size(); ++index) {
    counts.derivations[derivation_indexes[index]].add_tally(tallies[index]);
  }
}

CountTasks divide_query(const BatchQuery& query, std::span<const proto::Contig> contigs) {
  CountTasks tasks;
  std::vector<uint64_t> last_keys;
  for (SiteSegment& segment : list_segments(query.sites, contigs)) {
    last_keys.push_back(make_site_key(segment.site_group_index, segment.site_indexes.back()));
    tasks.tile_tasks.emplace_back().segments.push_back(std::move(segment));
  }
  const auto find_task_index = [&](const Evidence& evidence) {
    return std::ranges::lower_bound(last_keys, evidence.site_key) - last_keys.begin();
  };
  std::map<uint64_t, CountedSite> spanning_sites;
  for (uint32_t index = 0; index < query.derivations.size(); ++index) {
    const Derivation& derivation = query.derivations[index];
    const auto [first, last] = std::ranges::minmax(derivation.evidence, {}, &Evidence::site_key);
    const bool spans_tiles = find_task_index(first) != find_task_index(last);
    CountTask& task = spans_tiles ? tasks.spanning_task : tasks.tile_tasks[find_task_index(first)];
    task.derivations.push_back(derivation);
    task.derivation_indexes.push_back(index);
    if (!spans_tiles) continue;
    for (const Evidence& evidence : derivation.evidence) {
      spanning_sites[evidence.site_key] = query.sites[query.find_site_index(evidence.site_key)];
    }
  }
  std::vector<CountedSite> sites;
  sites.reserve(spanning_sites.size());
  for (const auto& [key, site] : spanning_sites) sites.push_back(site);
  tasks.spanning_task.segments = list_segments(sites, contigs);
  return tasks;
}

}  // namespace fidelis
