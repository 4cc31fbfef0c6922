#include "maintenance/cluster_placer.h"

#include <map>

#include "cluster/topology.h"
#include "maintenance/maintenance_keys.h"

namespace fidelis {
namespace {

constexpr Duration kForwardTimeout = 2s;
constexpr Duration kMaxLeaderInactivity = 500ms;

Topology make_topology(std::span<const NodeStatus> nodes, const CatalogSnapshot& snapshot) {
  // By whether the node is live, and by the revision of its record.
  std::multimap<std::pair<bool, int64_t>, const proto::NodeRecord*> records;
  for (const NodeStatus& node : nodes) {
    if (node.record.rack().empty()) continue;
    const auto stored = snapshot.get_nodes().find(node.record.node_id());
    const int64_t revision = stored == snapshot.get_nodes().end() ? 0 : stored->second.mod_revision;
    records.emplace(std::pair(node.is_live, revision), &node.record);
  }
  Topology topology;
  for (const auto& [rank, record] : records) topology.set_rack(record->machine(), record->rack());
  return topology;
}

}  // namespace

std::vector<PlacementNode> make_placement_nodes(std::span<const NodeStatus> nodes,
                                                const CatalogSnapshot& snapshot) {
  const proto::MaintenanceSettings settings = parse_maintenance_settings(snapshot);
  const Topology topology = make_topology(nodes, snapshot);
  std::vector<PlacementNode> placement_nodes;
  placement_nodes.reserve(nodes.size());
  for (const NodeStatus& node : nodes) {
    const bool is_drained = is_machine_drained(settings, node.record.machine());
    placement_nodes.push_back(
        {.node_id = node.record.node_id(),
         .machine = node.record.machine(),
         .accepts_chunks = node.is_live && node.heartbeat.is_writable() && !is_drained,
         .available_bytes = node.heartbeat.available_bytes(),
         .is_drained = is_drained,
         .rack = std::string(topology.get_rack(node.record.machine()))});
  }
  return placement_nodes;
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

void ClusterPlacer::update_placer() const {
  const SnapshotPointer previous = std::exchange(snapshot_, catalog_.get_snapshot());
  visit_stripe_changes(*previous, *snapshot_, [&](const auto* before, const auto* after) {
    const proto::Stripe old_stripe = before != nullptr ? before->parse_stripe() : proto::Stripe();
    const proto::Stripe new_stripe = after != nullptr ? after->parse_stripe() : proto::Stripe();
    mutex_.assume_held();
    placer_.update_stripe(old_stripe, new_stripe);
  });
  placer_.forget_unrecorded_stripes([&](uint64_t attempt_id) FIDELIS_REQUIRES(mutex_) {
    const Batch* batch = snapshot_->find_batch(attempt_id);
    return batch != nullptr && !batch->is_ingesting() && !batch->record.has_restripe();
  });
  placer_.update_nodes(list_placement_nodes());
}

Status ClusterPlacer::place_primaries(proto::Stripe& stripe,
                                      std::span<const uint32_t> failed_node_ids) {
  const MutexLock lock(mutex_);
  update_placer();
  std::vector<uint32_t> excluded_node_ids = list_drained_holders(*snapshot_, stripe);
  excluded_node_ids.insert(excluded_node_ids.end(), failed_node_ids.begin(), failed_node_ids.end());
  Status status = placer_.place_primaries(stripe, excluded_node_ids);
  if (status) return {};
  const StripeCapacity capacity = measure_capacity();
  if (capacity.machine_count >= get_slot_count(stripe) ||
      parse_maintenance_settings(*snapshot_).drained_machines().empty()) {
    return status;
  }
  return make_error(ErrorCode::kFailedPrecondition,
                    "drains have left too few machines for this ingest's stripes; run it again: "
                    "required_machine_count={} remaining_machine_count={}",
                    get_slot_count(stripe), capacity.machine_count);
}

StripeCapacity ClusterPlacer::measure_capacity() const {
  return StripeCapacity::measure_capacity(list_placement_nodes());
}

uint32_t ClusterPlacer::choose_data_slot_count(bool awaits_erasure) const {
  return choose_ingest_data_slot_count(list_ingest_nodes(awaits_erasure));
}

Status ClusterPlacer::check_ingest_capacity(size_t min_slot_count, bool awaits_erasure) const {
  return check_writable_capacity(list_ingest_nodes(awaits_erasure), min_slot_count);
}

std::vector<PlacementNode> ClusterPlacer::list_ingest_nodes(bool awaits_erasure) const {
  const std::vector<NodeStatus> statuses = registry_.list_nodes();
  std::vector<PlacementNode> nodes = make_placement_nodes(statuses, *catalog_.get_snapshot());
  if (!registry_.check_first_contact()) return nodes;
  if (awaits_erasure && !check_ingest_capacity()) {
    for (PlacementNode& node : nodes) node.is_vacant = !node.accepts_chunks;
    return nodes;
  }
  const uint32_t full_slot_count = choose_ingest_data_slot_count(nodes);
  for (size_t index = 0; index < nodes.size(); ++index)
    nodes[index].is_vacant = !statuses[index].is_live;
  // The load of a large catalog is computed only where it matters.
  if (choose_ingest_data_slot_count(nodes) == full_slot_count) return nodes;
  const MutexLock lock(mutex_);
  update_placer();
  std::set<uint32_t> holder_node_ids;
  for (const NodeLoad& node : placer_.get_load().get_nodes()) {
    if (node.chunk_count != 0) holder_node_ids.insert(node.node_id);
  }
  for (PlacementNode& node : nodes) node.is_vacant &= !holder_node_ids.contains(node.node_id);
  return nodes;
}

std::vector<PlacementNode> ClusterPlacer::list_placement_nodes() const {
  return make_placement_nodes(registry_.list_nodes(), *catalog_.get_snapshot());
}

}  // namespace fidelis
