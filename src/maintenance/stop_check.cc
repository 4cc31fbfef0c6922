#include "maintenance/stop_check.h"

#include <algorithm>

#include "base/rack_label.h"
#include "base/text.h"
#include "catalog/batch_transitions.h"
#include "cluster/fault_policy.h"
#include "maintenance/rack_status.h"
#include "maintenance/record_set_status.h"

namespace fidelis {

namespace {

Status check_lease_members(const MachineSet& machines, const proto::ClusterStatus& status) {
  const auto count_spare_members = [&](const Quorum& quorum) {
    const auto is_stopped = [&](const std::string& machine) { return machines.contains(machine); };
    return quorum.count_spare_machines() -
           static_cast<int>(std::ranges::count_if(quorum.machines, is_stopped));
  };
  if (compute_lease_margin(status, count_spare_members) >= 0) return {};
  return make_error(
      ErrorCode::kFailedPrecondition,
      "the record set would lack over {0} members, and have at most {0} without a dead disk",
      kToleratedLossCount);
}

}  // namespace

Result<MachineSet> resolve_stopped_machines(const proto::CheckStopRequest& request,
                                            const proto::ClusterStatus& status) {
  const auto has_spelling = [](const auto& labels, std::string_view label) {
    return std::ranges::count(labels, normalize_rack_label(label), normalize_rack_label) != 0;
  };
  std::vector<std::string> names;
  std::vector<std::string> racks;
  MachineSet machines;
  for (const proto::MachineStatus& machine : status.machines()) {
    names.push_back(machine.name());
    if (machine.rack().empty()) continue;
    racks.push_back(machine.rack());
    if (has_spelling(request.racks(), machine.rack())) machines.insert(machine.name());
  }
  for (const std::string& rack : request.racks()) {
    if (has_spelling(racks, rack)) continue;
    return make_error(ErrorCode::kNotFound, "unknown rack \"{}\"{}", rack,
                      racks.empty() ? "; no machine has a label" : suggest_near_match(rack, racks));
  }
  for (const std::string& name : request.machines()) {
    machines.insert(name);
    if (std::ranges::count(names, name) != 0) continue;
    return make_error(ErrorCode::kNotFound, "unknown machine \"{}\"{}", name,
                      std::ranges::count(racks, name) != 0 ? "; use --rack for a rack"
                                                           : suggest_near_match(name, names));
  }
  if (!machines.empty()) return machines;
  return make_error(ErrorCode::kInvalidArgument, "expected a MACHINE or --rack");
}

std::vector<std::string> list_storage_obstacles(const MachineSet& machines,
                                                const CatalogSnapshot& snapshot,
                                                const StripeTable& table) {
  std::vector<PlacementNode> nodes = table.get_nodes();
  std::set<uint32_t> node_ids;
  for (PlacementNode& node : nodes) {
    const bool is_stopped = machines.contains(node.machine);
    node.is_vacant = !table.get_inventories().find_node(node.node_id)->sends_heartbeats &&
                     table.get_load().get_node(node.node_id).chunk_count == 0;
    if (is_stopped) node_ids.insert(node.node_id);
    node.accepts_chunks = !is_stopped && table.get_load().get_node(node.node_id).accepts_chunks;
  }
  // An ingest keeps the width of its stripes after a drain or new labels.
  size_t open_slot_count = 0;
  for (const auto& [attempt_id, batch] : snapshot.get_batches()) {
    if (!batch->is_ingesting()) continue;
    open_slot_count = std::max<size_t>(
        open_slot_count, find_max_stripe_width(snapshot, attempt_id) + kParitySlotCount);
    for (const auto& stripe : batch->stripes) {
      if (!stripe) continue;
      open_slot_count = std::max(open_slot_count, stripe->data_slots.size() + kParitySlotCount);
    }
  }
  std::vector<std::string> obstacles;
  if (const size_t stripe_count = table.count_unreadable_stripes(node_ids)) {
    obstacles.push_back(fmt::format("{} stripes would be unreadable", stripe_count));
  }
  if (const Status capacity = check_writable_capacity(nodes, open_slot_count); !capacity) {
    obstacles.push_back(capacity.get_error().add_context("ingests would fail").message);
  }
  return obstacles;
}

Status check_remaining_voters(const MachineSet& machines, const proto::ClusterStatus& status) {
  int live_count = 0;
  int stopped_count = 0;
  for (const proto::MachineStatus& machine : status.machines()) {
    if (std::ranges::count(status.voter_machines(), machine.name()) == 0) continue;
    if (machines.contains(machine.name())) {
      ++stopped_count;
    } else if (std::ranges::any_of(machine.nodes(), &proto::NodeStatus::is_live)) {
      ++live_count;
    }
  }
  // The nodes have just been asked, whereas the supervisor notices a dead voter a moment later.
  const int remaining_count =
      std::clamp(static_cast<int>(status.healthy_voter_count()) - stopped_count, 0, live_count);
  const int required_count = count_required_voters(status);
  if (remaining_count >= required_count) return {};
  return make_error(ErrorCode::kFailedPrecondition,
                    "the catalog would have {} healthy voters, and needs {}", remaining_count,
                    required_count);
}

Status check_remaining_members(const MachineSet& machines, const proto::ClusterStatus& status) {
  const size_t remaining_count = count_usable_members(status, machines);
  if (remaining_count > kToleratedLossCount) return check_lease_members(machines, status);
  return make_error(ErrorCode::kFailedPrecondition,
                    "the record set would have {} live members that are writable, and needs {}",
                    remaining_count, kToleratedLossCount + 1);
}

}  // namespace fidelis
