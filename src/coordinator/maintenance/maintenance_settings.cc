#include "coordinator/maintenance/maintenance_settings.h"

#include <set>

#include "base/text.h"
#include "erasure/reed_solomon.h"

namespace fidelis {
namespace {

constexpr size_t kMinMachineCount = 7;

Result<int64_t> store_settings(Catalog& catalog, LeaderTerm term, const CatalogSnapshot& snapshot,
                               const proto::MaintenanceSettings& settings) {
  auto revision = catalog.commit_transaction(
      term.make_fenced_transaction()
          .require_revision(kMaintenanceSettingsKey,
                            snapshot.get_mod_revision(kMaintenanceSettingsKey))
          .put_value(kMaintenanceSettingsKey, settings.SerializeAsString()));
  if (!revision.has_code(ErrorCode::kConflict)) return revision;
  return make_error(ErrorCode::kUnavailable, "the maintenance leader or its settings have changed");
}

size_t find_max_slot_count(const CatalogSnapshot& snapshot) {
  size_t slot_count = 0;
  for (const auto& [attempt_id, batch] : snapshot.get_batches()) {
    for (const auto& stripe : batch->stripes) {
      if (stripe) slot_count = std::max(slot_count, stripe->data_slots.size() + kParitySlotCount);
    }
  }
  return slot_count;
}

}  // namespace

Result<int64_t> set_maintenance_paused(Catalog& catalog, LeaderTerm term, bool is_paused) {
  const SnapshotPointer snapshot = FIDELIS_TRY(catalog.synchronize_snapshot());
  proto::MaintenanceSettings settings = parse_maintenance_settings(*snapshot);
  settings.set_is_paused(is_paused);
  return store_settings(catalog, term, *snapshot, settings);
}

Result<int64_t> set_machine_drained(Catalog& catalog, LeaderTerm term, const std::string& machine,
                                    bool is_drained) {
  const SnapshotPointer snapshot = FIDELIS_TRY(catalog.synchronize_snapshot());
  std::set<std::string> machines;
  for (const auto& [node_id, node] : snapshot->get_nodes()) machines.insert(node.record.machine());
  if (!machines.contains(machine)) {
    return make_error(ErrorCode::kNotFound, "unknown machine \"{}\"{}", machine,
                      suggest_near_match(machine, std::vector(machines.begin(), machines.end())));
  }
  proto::MaintenanceSettings settings = parse_maintenance_settings(*snapshot);
  auto& drained = *settings.mutable_drained_machines();
  drained.erase(std::remove(drained.begin(), drained.end(), machine), drained.end());
  if (is_drained) {
    settings.add_drained_machines(machine);
    for (const std::string& name : drained) machines.erase(name);
    const size_t required_count = std::max(kMinMachineCount, find_max_slot_count(*snapshot));
    if (machines.size() < required_count) {
      return make_error(ErrorCode::kFailedPrecondition,
                        "cannot drain machine \"{}\"; add a machine first: "
                        "remaining_machine_count={} required_machine_count={}",
                        machine, machines.size(), required_count);
    }
  }
  return store_settings(catalog, term, *snapshot, settings);
}

}  // namespace fidelis
