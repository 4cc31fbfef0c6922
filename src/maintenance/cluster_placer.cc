#include "maintenance/cluster_placer.h"

#include <set>

#include "maintenance/maintenance_keys.h"

namespace fidelis {
namespace {

constexpr Duration kForwardTimeout = 2s;
constexpr Duration kMaxLeaderInactivity = 500ms;

}  // namespace

PlacementNode make_placement_node(const NodeStatus& node,
                                  const proto::MaintenanceSettings& settings) {
  return {.node_id = node.record.node_id(),
          .machine = node.record.machine(),
          .accepts_chunks = node.is_live && node.heartbeat.is_writable() &&
                            !is_machine_drained(settings, node.record.machine()),
          .available_bytes = node.heartbeat.available_bytes()};
}

std::vector<uint32_t> list_drained_holders(const CatalogSnapshot& snapshot,
                                           const proto::Stripe& stripe) {
  const proto::MaintenanceSettings settings = parse_maintenance_settings(snapshot);
  std::vector<uint32_t> node_ids;
  for (const proto::Slot& slot : stripe.slots()) {
    const proto::NodeRecord* node = snapshot.find_node(slot.primary().node_id());
    if (node != nullptr && is_machine_drained(settings, node->machine())) {
      node_ids.push_back(node->node_id());
    }
  }
  return node_ids;
}

std::optional<proto::PlaceStripeResponse> forward_placement(const CoordinatorContext& context,
                                                            proto::PlaceStripeRequest request) {
  const std::string address = context.catalog.get_snapshot()
                                  ->parse_value<proto::MaintenanceLeader>(kMaintenanceLeaderKey)
                                  .address();
  RpcClient& rpc_client = context.session.get_rpc_client();
  if (request.is_forwarded() || address.empty() || address == context.config.advertise_address ||
      rpc_client.get_inactivity_duration(address) > kMaxLeaderInactivity) {
    return std::nullopt;
  }
  request.set_is_forwarded(true);
  auto response = rpc_client.call_method<proto::PlaceStripeResponse>(address, request,
                                                                     {.timeout = kForwardTimeout});
  return response ? std::optional(response.take_value()) : std::nullopt;
}

Status ClusterPlacer::place_primaries(proto::Stripe& stripe,
                                      std::span<const uint32_t> failed_node_ids) {
  const MutexLock lock(mutex_);
  const SnapshotPointer previous = std::exchange(snapshot_, catalog_.get_snapshot());
  visit_stripe_changes(*previous, *snapshot_, [&](const auto* before, const auto* after) {
    const proto::Stripe old_stripe = before != nullptr ? before->parse_stripe() : proto::Stripe();
    const proto::Stripe new_stripe = after != nullptr ? after->parse_stripe() : proto::Stripe();
    mutex_.assume_held();
    placer_.update_stripe(old_stripe, new_stripe);
  });
  placer_.forget_unrecorded_stripes([&](uint64_t attempt_id) FIDELIS_REQUIRES(mutex_) {
    const Batch* batch = snapshot_->find_batch(attempt_id);
    return batch != nullptr && !batch->is_ingesting();
  });
  placer_.update_nodes(list_placement_nodes());
  std::vector<uint32_t> excluded_node_ids = list_drained_holders(*snapshot_, stripe);
  excluded_node_ids.insert(excluded_node_ids.end(), failed_node_ids.begin(), failed_node_ids.end());
  Status status = placer_.place_primaries(stripe, excluded_node_ids);
  if (status || count_usable_machines() >= get_slot_count(stripe) ||
      parse_maintenance_settings(*snapshot_).drained_machines().empty()) {
    return status;
  }
  return make_error(ErrorCode::kFailedPrecondition,
                    "drains have left too few machines for this ingest's stripes; run it again: "
                    "required_machine_count={} remaining_machine_count={}",
                    get_slot_count(stripe), count_usable_machines());
}

size_t ClusterPlacer::count_usable_machines() const {
  const SnapshotPointer snapshot = catalog_.get_snapshot();
  const proto::MaintenanceSettings settings = parse_maintenance_settings(*snapshot);
  std::set<std::string> machines;
  for (const auto& [node_id, node] : snapshot->get_nodes()) {
    if (!is_machine_drained(settings, node.record.machine()))
      machines.insert(node.record.machine());
  }
  return machines.size();
}

Status ClusterPlacer::check_ingest_capacity() const {
  std::set<std::string> writable_machines;
  for (const PlacementNode& node : list_placement_nodes()) {
    if (node.accepts_chunks) writable_machines.insert(node.machine);
  }
  const size_t machine_count = count_usable_machines();
  const size_t required_count = choose_data_slot_count(machine_count) + kParitySlotCount;
  if (writable_machines.size() >= required_count) return {};
  return make_error(ErrorCode::kResourceExhausted,
                    "too few machines are live and have disk space for a stripe: "
                    "required_machine_count={} writable_machine_count={} machine_count={}",
                    required_count, writable_machines.size(), machine_count);
}

std::vector<PlacementNode> ClusterPlacer::list_placement_nodes() const {
  const proto::MaintenanceSettings settings = parse_maintenance_settings(*catalog_.get_snapshot());
  std::vector<PlacementNode> nodes;
  for (const NodeStatus& node : registry_.list_nodes()) {
    nodes.push_back(make_placement_node(node, settings));
  }
  return nodes;
}

}  // namespace fidelis
