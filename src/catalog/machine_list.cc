#include "catalog/machine_list.h"

#include <algorithm>
#include <tuple>
#include <utility>

#include "model/machine_list_version.h"

namespace fidelis {
namespace {

struct ListHolders {
  const proto::MachineListRecord* record = nullptr;
  std::set<std::string> machines;
};

/// Holds for the current list while at most 3 machines are absent, old or empty.
bool is_held_by_its_machines(const ListHolders& holders) {
  const auto missing_count = std::ranges::count_if(
      holders.record->machines(),
      [&](const std::string& machine) { return !holders.machines.contains(machine); });
  return std::cmp_less_equal(missing_count, kToleratedLossCount);
}

}  // namespace

bool has_node(const MachineList& machines, const std::string& machine, uint32_t node_id) {
  const auto found = machines.find(machine);
  return found != machines.end() && found->second.contains(node_id);
}

MachineList list_record_holders(const proto::MachineListRecord& record) {
  MachineList machines;
  for (int index = 0; index < record.machines_size(); ++index) {
    std::set<uint32_t>& node_ids = machines[record.machines(index)];
    if (index >= record.machine_nodes_size()) continue;
    const auto& listed_ids = record.machine_nodes(index).node_ids();
    node_ids.insert(listed_ids.begin(), listed_ids.end());
  }
  return machines;
}

MachineList list_data_holders(const proto::MachineListRecord& record) {
  MachineList machines = list_record_holders(record);
  for (const auto& [machine, nodes] : record.other_chunk_holders()) {
    machines[machine].insert(nodes.node_ids().begin(), nodes.node_ids().end());
  }
  return machines;
}

proto::MachineListRecord make_machine_list(const proto::MachineListRecord& previous,
                                           CatalogPosition position, const MachineList& machines,
                                           const MachineList& other_chunk_holders) {
  proto::MachineListRecord record;
  record.set_epoch_number(position.epoch_number);
  // A restart from old copies of etcd may have lowered the revision.
  record.set_revision(previous.epoch_number() == position.epoch_number
                          ? std::max(position.revision, previous.revision())
                          : position.revision);
  record.set_write_count(previous.write_count() + 1);
  for (const auto& [machine, node_ids] : machines) {
    record.add_machines(machine);
    record.add_machine_nodes()->mutable_node_ids()->Assign(node_ids.begin(), node_ids.end());
  }
  for (const auto& [machine, node_ids] : other_chunk_holders) {
    auto& nodes = (*record.mutable_other_chunk_holders())[machine];
    nodes.mutable_node_ids()->Assign(node_ids.begin(), node_ids.end());
  }
  return record;
}

proto::MachineListRecord select_machine_list(const std::vector<MachineListCopy>& copies) {
  if (copies.empty()) return {};
  std::map<std::pair<MachineListVersion, MachineList>, ListHolders> lists;
  // Earlier releases did not write to a full disk, so its copy replaces none.
  std::set<std::string> writable_machines;
  for (const MachineListCopy& copy : copies) {
    ListHolders& holders = lists[{get_list_version(copy.record), list_record_holders(copy.record)}];
    holders.record = &copy.record;
    holders.machines.insert(copy.machine);
    if (copy.is_writable) writable_machines.insert(copy.machine);
  }
  const auto get_rank = [&](const auto& entry) {
    const ListHolders& holders = entry.second;
    const auto replacement_count =
        std::ranges::count_if(holders.record->machines(), [&](const std::string& machine) {
          return writable_machines.contains(machine) && !holders.machines.contains(machine);
        });
    return std::tuple(get_list_version(*holders.record),
                      std::cmp_less_equal(replacement_count, kToleratedLossCount),
                      holders.machines.size());
  };
  const ListHolders* selected = &std::ranges::max_element(lists, {}, get_rank)->second;
  // Drained machines keep their last list, and may outnumber the machines in service.
  for (const auto& [key, holders] : lists) {
    const auto writable_count = std::ranges::count_if(
        holders.machines,
        [&](const std::string& machine) { return writable_machines.contains(machine); });
    if (key.first == get_list_version(*selected->record) && !is_held_by_its_machines(*selected) &&
        is_held_by_its_machines(holders) && std::cmp_greater(writable_count, kToleratedLossCount)) {
      selected = &holders;
    }
  }
  return *selected->record;
}

}  // namespace fidelis
