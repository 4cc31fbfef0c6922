#include "query/count/batch_query.h"

#include <map>

#include "operators/tile_counts.h"

namespace fidelis {
namespace {

std::vector<SiteSegment> list_segments(std::span<const CountedSite> sites) {
  std::vector<SiteSegment> segments;
  for (uint32_t index = 0; index < sites.size(); ++index) {
    const CountedSite& site = sites[index];
    const auto site_group_index = static_cast<uint32_t>(site.key >> 32);
    if (segments.empty() || segments.back().site_group_index != site_group_index ||
        segments.back().site_indexes.size() == kMaxCountedSiteCount) {
      segments.push_back({.site_group_index = site_group_index, .first_output_index = index});
    }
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

CountTasks divide_query(const BatchQuery& query) {
  CountTasks tasks;
  std::vector<uint64_t> last_keys;
  for (SiteSegment& segment : list_segments(query.sites)) {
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
  tasks.spanning_task.segments = list_segments(sites);
  return tasks;
}

}  // namespace fidelis
