#include "query/exec/batch_query.h"

#include <algorithm>
#include <map>
#include <set>

namespace fidelis {
namespace {

/// An Evidence and its share of a Derivation take at most 64 bytes of a request, so 16 MiB in all.
constexpr size_t kMaxTaskEvidenceCount = 1 << 18;

std::vector<GroupSites> list_group_sites(std::span<const CountedSite> sites,
                                         const GroupTallyLimit& limit = {}) {
  std::vector<GroupSites> site_groups;
  uint64_t allele_count = 0;
  for (uint32_t index = 0; index < sites.size(); ++index) {
    const CountedSite& site = sites[index];
    const auto site_group_index = static_cast<uint32_t>(site.key >> 32);
    allele_count += site.allele_count;
    if (site_groups.empty() || site_groups.back().site_group_index != site_group_index ||
        site_groups.back().site_indexes.size() == kMaxCountedSiteCount ||
        !limit.admits_sites(site_groups.back().site_indexes.size() + 1, allele_count)) {
      allele_count = site.allele_count;
      site_groups.push_back({.site_group_index = site_group_index, .first_output_index = index});
    }
    site_groups.back().site_indexes.push_back(static_cast<uint32_t>(site.key));
  }
  return site_groups;
}

/// Copies the records that the ranges of `task` select from the query's `records`, and makes the
/// ranges refer to that copy.
void gather_length_records(std::span<const Evidence> records, CountTask& task) {
  std::vector<LengthRange*> ranges;
  for (Derivation& derivation : task.derivations) {
    if (derivation.length_range) ranges.push_back(&*derivation.length_range);
  }
  std::ranges::sort(ranges, {}, &LengthRange::first_index);
  size_t index = 0;
  for (LengthRange* range : ranges) {
    for (index = std::max(index, range->first_index); index < range->end_index; ++index)
      task.length_records.push_back(records[index]);
    const size_t skipped_count = index - task.length_records.size();
    range->first_index -= skipped_count;
    range->end_index -= skipped_count;
  }
}

}  // namespace

size_t CountTask::count_evidence_sites() const {
  std::vector<uint64_t> keys;
  for (const Evidence& record : length_records) keys.push_back(record.site_key);
  for (const Derivation& derivation : derivations) {
    for (const Evidence& evidence : derivation.evidence) keys.push_back(evidence.site_key);
  }
  std::ranges::sort(keys);
  return std::ranges::unique(keys).begin() - keys.begin();
}

void CountTask::add_tallies(std::span<const SiteTally> tallies, BatchCounts& counts) const {
  for (size_t index = 0; index < tallies.size(); ++index) {
    counts.derivations[derivation_indexes[index]].add_tally(tallies[index]);
  }
}

CountTask make_spanning_task(std::vector<Derivation> derivations) {
  std::set<uint64_t> keys;
  for (const Derivation& derivation : derivations) {
    for (const Evidence& evidence : derivation.evidence) keys.insert(evidence.site_key);
  }
  std::vector<CountedSite> sites;
  sites.reserve(keys.size());
  for (const uint64_t key : keys) sites.push_back({key});
  return {.site_groups = list_group_sites(sites), .derivations = std::move(derivations)};
}

CountTasks divide_query(const BatchQuery& query, const GroupTallyLimit& limit) {
  CountTasks tasks;
  std::vector<uint64_t> last_keys;
  for (GroupSites& group_sites : list_group_sites(query.sites, limit)) {
    last_keys.push_back(
        make_site_key(group_sites.site_group_index, group_sites.site_indexes.back()));
    tasks.tile_tasks.emplace_back().site_groups.push_back(std::move(group_sites));
  }
  const auto find_task_index = [&](const Evidence& evidence) {
    return std::ranges::lower_bound(last_keys, evidence.site_key) - last_keys.begin();
  };
  std::map<uint64_t, CountedSite> spanning_sites;
  const auto add_spanning_site = [&](const Evidence& evidence) {
    spanning_sites[evidence.site_key] = query.sites[query.find_site_index(evidence.site_key)];
  };
  // The sites of a task need not be consecutive rows, since files may come in any order.
  std::vector<size_t> run_starts(query.length_records.size());
  for (size_t index = 1; index < run_starts.size(); ++index) {
    const bool continues_run = find_task_index(query.length_records[index]) ==
                               find_task_index(query.length_records[index - 1]);
    run_starts[index] = continues_run ? run_starts[index - 1] : index;
  }
  std::vector<size_t> evidence_counts(tasks.tile_tasks.size());
  for (uint32_t index = 0; index < query.derivations.size(); ++index) {
    const Derivation& derivation = query.derivations[index];
    const auto [first, last] = std::ranges::minmax(derivation.evidence, {}, &Evidence::site_key);
    const auto task_index = find_task_index(first);
    const std::optional<LengthRange>& range = derivation.length_range;
    const bool has_range_in_task =
        !range || (run_starts[range->end_index - 1] <= range->first_index &&
                   find_task_index(query.length_records[range->first_index]) == task_index);
    evidence_counts[task_index] += derivation.evidence.size();
    const bool runs_on_node = has_range_in_task && task_index == find_task_index(last) &&
                              evidence_counts[task_index] <= kMaxTaskEvidenceCount;
    CountTask& task = runs_on_node ? tasks.tile_tasks[task_index] : tasks.spanning_task;
    task.derivations.push_back(derivation);
    task.derivation_indexes.push_back(index);
    if (!runs_on_node) std::ranges::for_each(derivation.evidence, add_spanning_site);
  }
  for (CountTask& task : tasks.tile_tasks) gather_length_records(query.length_records, task);
  gather_length_records(query.length_records, tasks.spanning_task);
  std::ranges::for_each(tasks.spanning_task.length_records, add_spanning_site);
  std::vector<CountedSite> sites;
  sites.reserve(spanning_sites.size());
  for (const auto& [key, site] : spanning_sites) sites.push_back(site);
  tasks.spanning_task.site_groups = list_group_sites(sites);
  return tasks;
}

}  // namespace fidelis
