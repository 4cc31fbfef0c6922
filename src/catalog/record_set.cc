#include "catalog/record_set.h"

#include <fmt/format.h>

#include <algorithm>
#include <functional>
#include <ranges>
#include <utility>
#include <vector>

namespace fidelis {
namespace {

bool can_be_exclusive(const MachineList& members) { return members.size() >= kRecordCopyCount; }

/// Whether `members` with `machine` keep each read quorum without one rack, and, if they have one
/// without any two racks, also those.
bool can_add_member(const MachineSet& members, const std::string& machine,
                    const Topology& topology) {
  const auto count_rack_members = [&](const std::string& first,
                                      const std::string& second) -> size_t {
    return std::ranges::count_if(members, [&](const std::string& member) {
      return topology.is_same_rack(member, first) || topology.is_same_rack(member, second);
    });
  };
  const auto count_largest_pair = [&](const std::string& first) {
    return std::ranges::max(members |
                            std::views::transform(std::bind_front(count_rack_members, first)));
  };
  if (members.size() == kMaxRecordSetSize ||
      count_rack_members(machine, machine) == kToleratedLossCount)
    return false;
  return count_largest_pair(machine) < kToleratedLossCount ||
         std::ranges::max(members | std::views::transform(count_largest_pair)) >
             kToleratedLossCount;
}

bool is_rack_full(const MachineList& members, const std::string& machine,
                  const Topology& topology) {
  return std::cmp_greater_equal(
      std::ranges::count_if(
          members,
          [&](const auto& member) { return topology.is_same_rack(member.first, machine); }),
      kToleratedLossCount);
}

}  // namespace

RecordSet parse_record_set(const proto::MachineListRecord& record) {
  RecordSet set{get_list_version(record), list_record_holders(record), record.is_exclusive()};
  for (const auto& [machine, nodes] : record.successor()) {
    set.successor[machine].insert(nodes.node_ids().begin(), nodes.node_ids().end());
  }
  return set;
}

void adopt_later_set(const std::string& reported, RecordSet& set) {
  proto::MachineListRecord record;
  if (record.ParseFromString(reported) && get_list_version(record) > set.version) {
    set = parse_record_set(record);
  }
}

proto::MachineListRecord make_set_record(const proto::MachineListRecord& previous,
                                         CatalogPosition position, const RecordSet& set,
                                         const MachineList& data_holders) {
  MachineList other_holders;
  for (const auto& [machine, node_ids] : data_holders) {
    for (const uint32_t node_id : node_ids) {
      if (!has_node(set.members, machine, node_id)) other_holders[machine].insert(node_id);
    }
  }
  proto::MachineListRecord record =
      make_machine_list(previous, position, set.members, other_holders);
  record.set_is_exclusive(set.is_exclusive);
  for (const auto& [machine, node_ids] : set.successor) {
    auto& nodes = (*record.mutable_successor())[machine];
    nodes.mutable_node_ids()->Assign(node_ids.begin(), node_ids.end());
  }
  return record;
}

MachineSet list_set_machines(const RecordSet& set) {
  MachineSet machines;
  for (const MachineList* members : {&set.members, &set.successor}) {
    for (const auto& [machine, node_ids] : *members) machines.insert(machine);
  }
  return machines;
}

size_t count_members(const MachineList& members, const MachineList& nodes) {
  return std::ranges::count_if(nodes, [&](const auto& entry) {
    return std::ranges::any_of(
        entry.second, [&](uint32_t node_id) { return has_node(members, entry.first, node_id); });
  });
}

size_t count_witnesses(const RecordSet& set, const MachineList& nodes) {
  const size_t count = set.is_exclusive ? count_members(set.members, nodes) : nodes.size();
  return can_be_exclusive(set.successor) ? std::min(count, count_members(set.successor, nodes))
                                         : count;
}

bool has_write_quorum(const RecordSet& set, const MachineList& nodes) {
  return count_witnesses(set, nodes) > kToleratedLossCount;
}

std::string describe_missing_quorum(const RecordSet& set, const MachineList& nodes) {
  MachineSet awaited_machines = list_set_machines(set);
  for (const auto& entry : nodes) {
    if (count_members(set.members, {entry}) + count_members(set.successor, {entry}) != 0) {
      awaited_machines.erase(entry.first);
    }
  }
  return fmt::format("machine_count={} required_count={} awaited_machines=[{}]; {}",
                     count_witnesses(set, nodes), kToleratedLossCount + 1,
                     fmt::join(awaited_machines, ", "), kRecordQuorumRemedy);
}

Status check_coverage(const MachineList& expected, const MachineList& nodes) {
  size_t machine_count = nodes.size();
  std::vector<std::string_view> unresponsive_machines;
  std::set<uint32_t> unresponsive_node_ids;
  for (const auto& [machine, node_ids] : expected) {
    const auto answered = nodes.find(machine);
    // A record is on only one node of a machine.
    if (answered != nodes.end() && std::ranges::includes(answered->second, node_ids)) continue;
    machine_count -= answered != nodes.end();
    unresponsive_machines.push_back(machine);
    for (const uint32_t node_id : node_ids) {
      if (!has_node(nodes, machine, node_id)) unresponsive_node_ids.insert(node_id);
    }
  }
  if (has_coverage(machine_count, unresponsive_machines.size())) return {};
  return make_error(ErrorCode::kUnavailable,
                    "too few machines have listed their records: machine_count={} "
                    "unresponsive_machines=[{}] unresponsive_node_ids=[{}]",
                    machine_count, fmt::join(unresponsive_machines, ", "),
                    fmt::join(unresponsive_node_ids, ", "));
}

Status check_read_quorum(const RecordSet& set, const MachineList& nodes) {
  FIDELIS_TRY(check_coverage(set.members, nodes));
  return check_coverage(set.successor, nodes);
}

std::string_view find_crowded_rack(const MachineSet& holders, const MachineSet& candidates,
                                   const Topology& topology) {
  for (const std::string& holder : holders) {
    const auto is_outside = [&](const std::string& machine) {
      return !topology.is_same_rack(machine, holder);
    };
    const size_t outside_count = std::ranges::count_if(holders, is_outside);
    if (outside_count < kToleratedLossCount && 2 * outside_count < holders.size() &&
        std::ranges::any_of(
            candidates,
            [&](const std::string& machine) {
              return is_outside(machine) && !holders.contains(machine);
            })) {
      return topology.get_rack(holder);
    }
  }
  return {};
}

MachineList select_members(const RecordSet& set, const MachineList& candidates,
                           const MachineSet& writable_machines, const FaultPolicy& policy) {
  std::vector<std::string> machines;
  machines.reserve(candidates.size());
  for (const auto& [machine, node_ids] : candidates) machines.push_back(machine);
  std::ranges::sort(machines, {}, [&](const std::string& machine) {
    return std::pair(!writable_machines.contains(machine), *candidates.at(machine).begin());
  });
  MachineList members;
  MachineSet member_names;
  const Topology& topology = policy.get_topology();
  // Twice the size, because with 2 racks only one of them gets further members.
  for (const std::string& machine : policy.select_replicas(machines, 2 * kMaxRecordSetSize)) {
    // The racks of a power cut do not fail at once, and a cold start must need none of them.
    if (policy.tolerates_rack_loss() && is_rack_full(members, machine, topology)) {
      for (const auto& member : set.members) {
        if (!can_be_exclusive(members) && !member.second.empty() &&
            !candidates.contains(member.first) && !topology.get_rack(member.first).empty() &&
            !is_rack_full(members, member.first, topology)) {
          members.insert(member);
          member_names.insert(member.first);
        }
      }
    }
    if (can_be_exclusive(members) && !can_add_member(member_names, machine, topology)) continue;
    members.insert(*candidates.find(machine));
    member_names.insert(machine);
  }
  for (const auto& member : set.members) {
    if (!member.second.empty() && !can_be_exclusive(members)) members.insert(member);
  }
  return members;
}

RecordSet begin_set_change(RecordSet set, const MachineList& target) {
  // A former leader may have finished its change on nodes that are unreachable now.
  if (!set.successor.empty()) return set;
  if (set.members != target || set.is_exclusive != can_be_exclusive(target)) set.successor = target;
  return set;
}

CatalogPosition select_change_position(CatalogPosition position, MachineListVersion known) {
  const auto [epoch_number, revision, write_count] = known;
  if (epoch_number == position.epoch_number) {
    position.revision = std::max(position.revision, revision + 1);
  }
  return position;
}

RecordSet finish_set_change(const RecordSet& set) {
  return {set.version, set.successor, can_be_exclusive(set.successor)};
}

}  // namespace fidelis
