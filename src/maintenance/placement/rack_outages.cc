#include "maintenance/placement/rack_outages.h"

#include <algorithm>
#include <set>

namespace fidelis {

void RackOutages::update_state(const LoadModel& load, const InventoryIndex& inventories,
                               TimePoint now) {
  struct RackState {
    size_t node_count = 0;
    uint64_t stored_bytes = 0;
    std::map<uint32_t, TimePoint> failure_times;
  };
  std::map<uint32_t, RackState> racks;
  for (const NodeLoad& node : load.get_nodes()) {
    if (!node.has_rack_label) continue;
    const NodeInventory& inventory = *inventories.find_node(node.node_id);
    if (inventory.is_drained) continue;
    RackState& rack = racks[node.rack_index];
    ++rack.node_count;
    rack.stored_bytes += node.stored_bytes;
    if (inventory.unreachable_since)
      rack.failure_times[node.node_id] = *inventory.unreachable_since;
  }
  for (const auto& [rack_index, rack] : racks) {
    if (4 * rack.failure_times.size() < 3 * rack.node_count) continue;
    outages_.try_emplace(rack_index, Outage{now, options_.demand_fraction * rack.stored_bytes});
    for (const auto& [node_id, time] : rack.failure_times) {
      failed_nodes_[node_id] = {
          rack_index, std::min(time + options_.grace_period, now + machine_grace_period_)};
    }
  }
  std::erase_if(failed_nodes_, [&](const auto& entry) {
    return entry.second.grace_end_time <= now || inventories.find_node(entry.first)->is_reachable();
  });
  std::set<uint32_t> rack_indexes;
  for (const auto& [node_id, node] : failed_nodes_) rack_indexes.insert(node.rack_index);
  std::erase_if(outages_, [&](const auto& entry) { return !rack_indexes.contains(entry.first); });
}

TimePoint RackOutages::get_grace_end_time(uint32_t node_id) const {
  const auto node = failed_nodes_.find(node_id);
  return node == failed_nodes_.end() ? TimePoint::min() : node->second.grace_end_time;
}

bool RackOutages::allows_demand(uint32_t node_id, uint64_t size_bytes, TimePoint now) const {
  const auto node = failed_nodes_.find(node_id);
  if (node == failed_nodes_.end()) return true;
  const Outage& outage = outages_.at(node->second.rack_index);
  return now >= outage.start_time + machine_grace_period_ ||
         size_bytes <= outage.remaining_demand_bytes;
}

void RackOutages::record_demand(uint32_t node_id, uint64_t size_bytes) {
  const auto node = failed_nodes_.find(node_id);
  if (node == failed_nodes_.end()) return;
  outages_.at(node->second.rack_index).remaining_demand_bytes -= size_bytes;
}

}  // namespace fidelis
