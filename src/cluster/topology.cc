#include "cluster/topology.h"

#include "base/rack_label.h"

namespace fidelis {

void Topology::set_rack(const std::string& machine, std::string rack) {
  if (get_rack(machine) == rack) return;
  if (const auto previous = racks_by_machine_.extract(machine)) {
    const auto entry = machines_by_rack_.find(previous.mapped());
    entry->second.erase(machine);
    if (entry->second.empty()) {
      spellings_.erase(normalize_rack_label(entry->first));
      machines_by_rack_.erase(entry);
    }
  }
  if (rack.empty()) return;
  if (!machines_by_rack_.contains(rack)) {
    rack = spellings_.try_emplace(normalize_rack_label(rack), rack).first->second;
  }
  racks_by_machine_.emplace(machine, rack);
  machines_by_rack_[rack].insert(machine);
}

std::string_view Topology::get_rack(std::string_view machine) const {
  const auto entry = racks_by_machine_.find(machine);
  return entry == racks_by_machine_.end() ? std::string_view() : entry->second;
}

bool Topology::is_same_rack(std::string_view first_machine, std::string_view second_machine) const {
  if (first_machine == second_machine) return true;
  const std::string_view rack = get_rack(first_machine);
  return !rack.empty() && rack == get_rack(second_machine);
}

}  // namespace fidelis
