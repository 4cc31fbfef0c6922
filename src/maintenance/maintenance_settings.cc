#include "maintenance/maintenance_settings.h"

#include <algorithm>
#include <set>

#include "base/text.h"
#include "maintenance/cluster_placer.h"
#include "reed_solomon/reed_solomon.h"

namespace fidelis {
namespace {

constexpr size_t kMinMachineCount = 7;

size_t find_max_slot_count(const CatalogSnapshot& snapshot) {
  size_t slot_count = 0;
  for (const auto& [attempt_id, batch] : snapshot.get_batches()) {
    for (const auto& stripe : batch->stripes) {
      if (stripe) slot_count = std::max(slot_count, stripe->data_slots.size() + kParitySlotCount);
    }
  }
  return slot_count;
}

/// The drain of a machine that is down lowers no margin, and is how it is retired.
Status check_rack_capacity(const CatalogSnapshot& snapshot, std::span<const NodeStatus> nodes,
                           const std::string& machine) {
  std::vector<PlacementNode> all_nodes = make_placement_nodes(nodes, snapshot);
  std::vector<PlacementNode> live_nodes;
  std::ranges::copy_if(all_nodes, std::back_inserter(live_nodes), &PlacementNode::accepts_chunks);
  const size_t present_count = StripeCapacity::measure_capacity(live_nodes).spread_slot_count;
  for (auto* placement_nodes : {&all_nodes, &live_nodes}) {
    std::erase_if(*placement_nodes, [&](const auto& node) { return node.machine == machine; });
  }
  const size_t remaining_count = StripeCapacity::measure_capacity(live_nodes).spread_slot_count;
  const size_t slot_count = find_max_slot_count(snapshot);
  if (!StripeCapacity::measure_capacity(all_nodes).requires_rack_spread() ||
      remaining_count >= std::min(present_count, slot_count)) {
    return {};
  }
  return make_error(
      ErrorCode::kFailedPrecondition,
      "cannot drain machine \"{}\": the remaining writable machines, counting at most 3 "
      "of each rack, cannot hold the widest stripe so that it survives the loss of a "
      "rack. Add or start a machine in a rack with fewer than 3, or run `fidelis "
      "admin restripe` first: remaining_machine_count={} required_machine_count={}",
      machine, remaining_count, slot_count);
}

Result<proto::MaintenanceSettings> update_drains(const CatalogSnapshot& snapshot,
                                                 std::span<const NodeStatus> nodes,
                                                 const std::string& machine, bool is_drained) {
  std::set<std::string> machines;
  for (const auto& [node_id, node] : snapshot.get_nodes()) machines.insert(node.record.machine());
  if (!machines.contains(machine)) {
    return make_error(ErrorCode::kNotFound, "unknown machine \"{}\"{}", machine,
                      suggest_near_match(machine, std::vector(machines.begin(), machines.end())));
  }
  auto settings = snapshot.parse_value<proto::MaintenanceSettings>(kDrainsKey);
  auto& drained = *settings.mutable_drained_machines();
  drained.erase(std::remove(drained.begin(), drained.end(), machine), drained.end());
  if (is_drained) {
    settings.add_drained_machines(machine);
    for (const std::string& name : drained) machines.erase(name);
    const size_t required_count = std::max(kMinMachineCount, find_max_slot_count(snapshot));
    if (machines.size() < required_count) {
      return make_error(ErrorCode::kFailedPrecondition,
                        "cannot drain machine \"{}\"; add a machine first: "
                        "remaining_machine_count={} required_machine_count={}",
                        machine, machines.size(), required_count);
    }
    FIDELIS_TRY(check_rack_capacity(snapshot, nodes, machine));
  }
  return settings;
}

}  // namespace

Status set_maintenance_paused(Catalog& catalog, LeaderTerm term,
                              const proto::SetMaintenancePausedRequest& request) {
  proto::MaintenanceSettings settings;
  settings.set_is_paused(request.is_paused());
  const auto revision =
      catalog.commit_transaction(term.make_fenced_transaction()
                                     .put_value(kPauseKey, settings.SerializeAsString())
                                     .set_response());
  if (revision) return {};
  if (!revision.has_code(ErrorCode::kConflict)) return revision.get_error();
  return make_error(ErrorCode::kUnavailable, "the maintenance leader or its settings have changed");
}

Status set_machine_drained(const CoordinatorContext& context,
                           const proto::SetMachineDrainedRequest& request) {
  FIDELIS_TRY(retry_transaction(context.catalog, [&](const CatalogSnapshot& snapshot) -> Status {
    const proto::MaintenanceSettings settings = FIDELIS_TRY(update_drains(
        snapshot, context.registry.list_nodes(), request.machine(), request.is_drained()));
    FIDELIS_TRY(context.event_log.append_event(
        snapshot,
        Transaction().set_response().put_value(kDrainsKey, settings.SerializeAsString())));
    return {};
  }));
  return context.event_log.replicate_events();
}

}  // namespace fidelis
