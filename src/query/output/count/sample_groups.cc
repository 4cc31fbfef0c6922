#include "query/output/count/sample_groups.h"

#include <algorithm>
#include <unordered_map>
#include <unordered_set>
#include <utility>

#include "executor/catalog_queries.h"
#include "formats/tables/group_labels.h"
#include "query/exec/plan_size.h"
#include "query/selection/shard_selection.h"

namespace fidelis {

Status select_grouped_samples(Session& session, const Selection& selection,
                              const SampleList* groups, ScanRequest& request) {
  if (groups == nullptr) return {};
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

std::optional<size_t> CountedGroups::find_subset_index(size_t batch_index,
                                                       size_t group_index) const {
  const std::vector<uint32_t>& indexes = group_indexes[batch_index];
  if (indexes.size() == names.size()) return group_index;
  const auto found = std::ranges::equal_range(indexes, group_index);
  if (found.empty()) return std::nullopt;
  return found.begin() - indexes.begin();
}

uint64_t CountedGroups::count_subsets() const {
  uint64_t subset_count = 0;
  for (const SampleSubsets& subsets : batches) subset_count += subsets.size();
  return subset_count;
}

Result<CountedGroups> locate_groups(const ScanSnapshot& snapshot, const SampleList* groups) {
  CountedGroups result;
  result.batches.resize(snapshot.batches.size());
  result.group_indexes.resize(snapshot.batches.size());
  if (groups == nullptr) return result;
  FIDELIS_CHECK(groups->names.size() == groups->groups.size());
  std::unordered_map<std::string_view, uint32_t> group_indexes;
  // The rows of each sample are a linked list.
  constexpr uint32_t kNoRow = UINT32_MAX;
  struct Membership {
    uint32_t group_index;
    uint32_t previous_row;
  };
  std::vector<Membership> memberships;
  memberships.reserve(groups->names.size());
  std::unordered_map<std::string_view, uint32_t> last_rows;
  for (size_t row = 0; row < groups->names.size(); ++row) {
    const auto [entry, is_new] =
        group_indexes.try_emplace(groups->groups[row], result.names.size());
    if (is_new) result.names.push_back(groups->groups[row]);
    uint32_t& last_row = last_rows.try_emplace(groups->names[row], kNoRow).first->second;
    memberships.push_back({entry->second, std::exchange(last_row, row)});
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
    SampleSubsets subsets(result.names.size());
    for (uint32_t sample = 0; sample < names.size(); ++sample) {
      const auto last_row = last_rows.find(names[sample]);
      if (last_row == last_rows.end()) continue;
      for (uint32_t row = last_row->second; row != kNoRow; row = memberships[row].previous_row) {
        std::vector<uint32_t>& subset = subsets[memberships[row].group_index];
        // A repeated row counts once.
        if (subset.empty() || subset.back() != sample) subset.push_back(sample);
      }
    }
    for (uint32_t group_index = 0; group_index < subsets.size(); ++group_index) {
      if (subsets[group_index].empty()) continue;
      result.batches[batch_index].push_back(std::move(subsets[group_index]));
      result.group_indexes[batch_index].push_back(group_index);
    }
  }
  return result;
}

uint64_t measure_groups(const SampleList& table, const CountedGroups& groups) {
  // A row's link, and its sample's index in a subset that has doubled.
  constexpr uint64_t kRowBytes = 4 * sizeof(uint32_t);
  // One of the table's two columns exists twice while it grows.
  return measure_strings(table.names) + measure_strings(table.groups) +
         (table.names.size() * (sizeof(std::string) + kRowBytes)) +
         (groups.count_subsets() * 2 * (sizeof(SampleSubsets::value_type) + sizeof(uint32_t)));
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
