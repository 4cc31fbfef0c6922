#include "maintenance/placement/stripe_capacity.h"

#include <algorithm>
#include <map>
#include <unordered_set>
#include <vector>

#include "cluster/fault_policy.h"
#include "reed_solomon/reed_solomon.h"

namespace fidelis {

StripeCapacity StripeCapacity::measure_capacity(std::span<const PlacementNode> nodes) {
  std::unordered_set<std::string_view> machines;
  std::map<std::string_view, size_t> machine_counts;
  for (const PlacementNode& node : nodes) {
    if (!node.is_drained && machines.insert(node.machine).second) ++machine_counts[node.rack];
  }
  StripeCapacity capacity{.machine_count = machines.size()};
  for (const auto& [rack, count] : machine_counts) {
    capacity.rack_count += rack.empty() ? count : 1;
    capacity.labelled_rack_count += rack.empty() ? 0 : 1;
    capacity.spread_slot_count += rack.empty() ? count : std::min<size_t>(count, kParitySlotCount);
  }
  return capacity;
}

bool StripeCapacity::requires_rack_spread() const {
  return labelled_rack_count >= kMinTolerantRackCount;
}

int StripeCapacity::get_promised_rack_margin(bool has_complete_secondaries) const {
  return (requires_rack_spread() ? 1 : 0) + (has_complete_secondaries && rack_count > 1 ? 1 : 0);
}

uint32_t choose_data_slot_count(size_t max_slot_count) {
  constexpr size_t kReservedSlotCount = 2 * kParitySlotCount;
  return std::clamp<size_t>(max_slot_count - std::min(max_slot_count, kReservedSlotCount), 1,
                            kMaxDataSlotCount);
}

uint32_t choose_ingest_data_slot_count(std::span<const PlacementNode> nodes) {
  std::vector<PlacementNode> present_nodes;
  std::ranges::remove_copy_if(nodes, std::back_inserter(present_nodes), &PlacementNode::is_vacant);
  const auto present = StripeCapacity::measure_capacity(present_nodes);
  const bool counts_racks = StripeCapacity::measure_capacity(nodes).requires_rack_spread();
  return choose_data_slot_count(counts_racks ? present.spread_slot_count : present.machine_count);
}

Status check_writable_capacity(std::span<const PlacementNode> nodes, size_t min_slot_count) {
  std::vector<PlacementNode> writable_nodes;
  std::ranges::copy_if(nodes, std::back_inserter(writable_nodes), &PlacementNode::accepts_chunks);
  const auto total = StripeCapacity::measure_capacity(nodes);
  const auto writable = StripeCapacity::measure_capacity(writable_nodes);
  const size_t required_count =
      std::max<size_t>(min_slot_count, choose_ingest_data_slot_count(nodes) + kParitySlotCount);
  // A stripe that is too wide for the racks is placed without them.
  const bool counts_racks =
      total.requires_rack_spread() && required_count <= total.spread_slot_count;
  const size_t writable_count = counts_racks ? writable.spread_slot_count : writable.machine_count;
  if (writable_count >= required_count) return {};
  return make_error(ErrorCode::kResourceExhausted,
                    "too few machines are live and have disk space for a stripe{}: "
                    "required_machine_count={} writable_machine_count={} machine_count={}",
                    counts_racks ? ", which uses at most 3 of each rack" : "", required_count,
                    writable_count, total.machine_count);
}

std::set<std::string> find_oversized_racks(std::span<const PlacementNode> nodes) {
  constexpr double kToleratedDeficit = 0.08;
  const auto capacity = StripeCapacity::measure_capacity(nodes);
  if (capacity.rack_count < 2) return {};
  const double data_slot_count = choose_data_slot_count(capacity.get_max_slot_count());
  const double slot_count = data_slot_count + kParitySlotCount;
  // Without the limit on primaries, a rack still holds only one chunk of each slot.
  const double max_share = slot_count <= capacity.spread_slot_count
                               ? kParitySlotCount / slot_count
                               : slot_count / (slot_count + data_slot_count);
  std::map<std::string, double> node_counts;
  double total_count = 0;
  for (const PlacementNode& node : nodes) {
    if (node.is_drained) continue;
    ++node_counts[node.rack];
    ++total_count;
  }
  std::set<std::string> racks;
  for (const auto& [rack, node_count] : node_counts) {
    if (!rack.empty() && (1 - kToleratedDeficit) * node_count / total_count > max_share) {
      racks.insert(rack);
    }
  }
  return racks;
}

}  // namespace fidelis
