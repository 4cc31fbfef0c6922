#include "query/output/count/sample_groups.h"

#include <algorithm>
#include <unordered_map>
#include <unordered_set>

#include "executor/catalog_queries.h"
#include "formats/tables/group_labels.h"
#include "query/selection/shard_selection.h"

namespace fidelis {

Status select_grouped_samples(Session& session, const Selection& selection,
                              const std::optional<SampleList>& groups, ScanRequest& request) {
  if (!groups) return {};
  add_shard_list("group_samples", groups->names, request);
  add_shard_list("groups", groups->groups, request);
  if (request.names_samples()) {
    const std::unordered_set<std::string_view> names(groups->names.begin(), groups->names.end());
    for (const std::string& name : request.sample_names) {
      if (names.contains(name)) continue;
      return make_error(ErrorCode::kInvalidArgument, "selected sample \"{}\" is in no group", name);
    }
    return {};
  }
  const std::vector<std::string> excluded_names = std::move(request.sample_names);
  if (!excluded_names.empty()) FIDELIS_TRY(check_excluded_samples(session, excluded_names));
  std::unordered_set<std::string_view> seen_names(excluded_names.begin(), excluded_names.end());
  std::vector<std::string> names;
  for (const std::string& name : groups->names) {
    if (seen_names.insert(name).second) names.push_back(name);
  }
  if (names.empty()) return make_error(ErrorCode::kInvalidArgument, "the sample list is empty");
  request.sample_names = std::move(names);
  request.excludes_samples = false;
  return selection.ignores_unknown_samples ? remove_unknown_samples(session, request) : Status();
}

Result<CountedGroups> locate_groups(const ScanSnapshot& snapshot,
                                    const std::optional<SampleList>& groups) {
  CountedGroups result{.batches = std::vector<SampleSubsets>(snapshot.batches.size())};
  if (!groups) return result;
  FIDELIS_CHECK(groups->names.size() == groups->groups.size());
  std::unordered_map<std::string_view, size_t> group_indexes;
  std::unordered_multimap<std::string_view, size_t> groups_by_sample;
  for (size_t row = 0; row < groups->names.size(); ++row) {
    const auto [entry, is_new] =
        group_indexes.try_emplace(groups->groups[row], result.names.size());
    if (is_new) result.names.push_back(groups->groups[row]);
    groups_by_sample.emplace(groups->names[row], entry->second);
  }
  for (const std::string& name : result.names) {
    if (!name.empty() && name.find_first_of("\t\r\n") == std::string::npos) continue;
    return make_error(ErrorCode::kInvalidArgument,
                      "group name {:?} is empty, or has a tab or a line end", name);
  }
  if (result.names.size() > kMaxGroupCount) {
    return make_error(ErrorCode::kInvalidArgument, "there are {} groups; the limit is {}",
                      result.names.size(), kMaxGroupCount);
  }
  FIDELIS_TRY(check_label_spellings(result.names));
  for (size_t batch_index = 0; batch_index < snapshot.batches.size(); ++batch_index) {
    const SampleNames& names = snapshot.batches[batch_index].sample_names;
    SampleSubsets& subsets = result.batches[batch_index];
    subsets.resize(result.names.size());
    for (uint32_t sample = 0; sample < names.size(); ++sample) {
      for (auto [entry, end] = groups_by_sample.equal_range(names[sample]); entry != end; ++entry) {
        std::vector<uint32_t>& subset = subsets[entry->second];
        // A repeated row counts once.
        if (subset.empty() || subset.back() != sample) subset.push_back(sample);
      }
    }
  }
  return result;
}

TileGroups slice_groups(const SampleSubsets& batch_groups, uint32_t first_sample_index,
                        uint32_t sample_count) {
  TileGroups tile;
  for (uint32_t group_index = 0; group_index < batch_groups.size(); ++group_index) {
    const std::vector<uint32_t>& samples = batch_groups[group_index];
    const auto first = std::ranges::lower_bound(samples, first_sample_index);
    const auto end = std::ranges::lower_bound(samples, first_sample_index + sample_count);
    if (first == end) continue;
    tile.group_indexes.push_back(group_index);
    tile.preceding_sample_counts.push_back(first - samples.begin());
    for (uint32_t& sample : tile.samples.emplace_back(first, end)) sample -= first_sample_index;
  }
  return tile;
}

}  // namespace fidelis
