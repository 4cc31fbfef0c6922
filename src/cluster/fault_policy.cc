#include "cluster/fault_policy.h"

#include <algorithm>
#include <map>
#include <set>
#include <string_view>

namespace fidelis {

bool FaultPolicy::is_tolerated(const MachineSet& failed_machines) const {
  return failed_machines.size() <= kToleratedLossCount ||
         (tolerates_rack_loss() && count_racks(failed_machines) == 1);
}

size_t FaultPolicy::count_racks(const MachineSet& machines) const {
  std::set<std::string_view> racks;
  size_t unlabelled_count = 0;
  for (const std::string& machine : machines) {
    if (const std::string_view rack = topology_.get_rack(machine); rack.empty()) {
      ++unlabelled_count;
    } else {
      racks.insert(rack);
    }
  }
  return racks.size() + unlabelled_count;
}

std::vector<std::string> FaultPolicy::select_replicas(std::span<const std::string> candidates,
                                                      size_t count) const {
  // The number of earlier candidates in the same rack, and the index.
  std::vector<std::pair<size_t, size_t>> ranks;
  ranks.reserve(candidates.size());
  std::map<std::string_view, size_t> counts_by_rack;
  for (size_t index = 0; index < candidates.size(); ++index) {
    const std::string_view rack = topology_.get_rack(candidates[index]);
    ranks.emplace_back(rack.empty() ? 0 : counts_by_rack[rack]++, index);
  }
  std::ranges::sort(ranks);
  ranks.resize(std::min(count, ranks.size()));
  std::vector<std::string> replicas;
  replicas.reserve(ranks.size());
  for (const auto& [earlier_count, index] : ranks) replicas.push_back(candidates[index]);
  return replicas;
}

}  // namespace fidelis
