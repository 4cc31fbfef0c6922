#include "maintenance/record_set_status.h"

#include <algorithm>

#include "cluster/fault_policy.h"

namespace fidelis {

std::vector<MachineSet> list_usable_members(const proto::ClusterStatus& status) {
  const auto is_usable = [](const proto::NodeStatus& node) {
    return node.is_live() && node.is_writable();
  };
  std::vector<MachineSet> groups;
  for (const auto* members : {&status.record_machines(), &status.next_record_machines()}) {
    if (members->empty() && !groups.empty()) break;
    MachineSet& group = groups.emplace_back();
    for (const proto::MachineStatus& machine : status.machines()) {
      if ((members->empty() || std::ranges::count(*members, machine.name()) != 0) &&
          std::ranges::any_of(machine.nodes(), is_usable)) {
        group.insert(machine.name());
      }
    }
  }
  return groups;
}

size_t count_usable_members(const proto::ClusterStatus& status,
                            const MachineSet& stopped_machines) {
  size_t member_count = SIZE_MAX;
  for (MachineSet& group : list_usable_members(status)) {
    for (const std::string& machine : stopped_machines) group.erase(machine);
    member_count = std::min(member_count, group.size());
  }
  return member_count;
}

int compute_record_margin(const proto::ClusterStatus& status) {
  return static_cast<int>(count_usable_members(status)) - static_cast<int>(kToleratedLossCount + 1);
}

}  // namespace fidelis
