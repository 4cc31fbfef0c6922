#include "maintenance/maintenance_settings.h"

#include <set>

#include "base/text.h"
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

Result<proto::MaintenanceSettings> update_drains(const CatalogSnapshot& snapshot,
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
    const proto::MaintenanceSettings settings =
        FIDELIS_TRY(update_drains(snapshot, request.machine(), request.is_drained()));
    FIDELIS_TRY(context.event_log.append_event(
        snapshot,
        Transaction().set_response().put_value(kDrainsKey, settings.SerializeAsString())));
    return {};
  }));
  return context.event_log.replicate_events();
}

}  // namespace fidelis
