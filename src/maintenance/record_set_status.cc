#include "maintenance/record_set_status.h"

#include <algorithm>
#include <array>
#include <climits>

#include "cluster/fault_policy.h"

namespace fidelis {

namespace {

bool has_live_node(const proto::MachineStatus& machine) {
  return std::ranges::any_of(machine.nodes(), &proto::NodeStatus::is_live);
}

bool has_only_live_nodes(const proto::MachineStatus& machine) {
  return std::ranges::all_of(machine.nodes(), &proto::NodeStatus::is_live);
}

bool has_writable_node(const proto::MachineStatus& machine) {
  return std::ranges::any_of(machine.nodes(), [](const proto::NodeStatus& node) {
    return node.is_live() && node.is_writable();
  });
}

/// Returns the members for which `predicate` holds, and those of any successor.
std::vector<MachineSet> list_members(const proto::ClusterStatus& status,
                                     bool (*predicate)(const proto::MachineStatus&)) {
  std::vector<MachineSet> groups;
  for (const auto* members : {&status.record_machines(), &status.next_record_machines()}) {
    if (members->empty() && !groups.empty()) break;
    MachineSet& group = groups.emplace_back();
    for (const proto::MachineStatus& machine : status.machines()) {
      if ((members->empty() || std::ranges::count(*members, machine.name()) != 0) &&
          predicate(machine)) {
        group.insert(machine.name());
      }
    }
  }
  return groups;
}

}  // namespace

std::vector<MachineSet> list_usable_members(const proto::ClusterStatus& status) {
  return list_members(status, has_writable_node);
}

int compute_lease_margin(const proto::ClusterStatus& status,
                         const std::function<int(const Quorum&)>& compute_margin) {
  if (status.record_machines().empty()) return INT_MAX;
  int write_margin = INT_MAX;
  for (const MachineSet& members : list_members(status, has_only_live_nodes)) {
    write_margin = std::min(write_margin, compute_margin({members}));
  }
  int read_margin = INT_MAX;
  const std::array member_counts = {status.record_machines_size(),
                                    status.next_record_machines_size()};
  const std::vector<MachineSet> groups = list_members(status, has_live_node);
  for (size_t index = 0; index < groups.size(); ++index) {
    const int required_count = member_counts[index] - static_cast<int>(kToleratedLossCount);
    read_margin = std::min(read_margin, compute_margin({groups[index], required_count}));
  }
  return std::max(write_margin, read_margin);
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
  return std::min(
      static_cast<int>(count_usable_members(status)) - static_cast<int>(kToleratedLossCount + 1),
      compute_lease_margin(status, &Quorum::count_spare_machines));
}

}  // namespace fidelis
