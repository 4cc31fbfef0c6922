#include "coordinator/ingest/stripe_confirmation.h"

#include <fmt/format.h>

#include "catalog/catalog_keys.h"
#include "catalog/node_calls.h"
#include "coordinator/backup/restripe_checks.h"
#include "maintenance/cluster_placer.h"
#include "maintenance/maintenance_keys.h"
#include "maintenance/placement/chunk_position.h"
#include "model/stripe_record.h"
#include "proto/damage.pb.h"
#include "proto/maintenance.pb.h"
#include "proto/node.pb.h"

namespace fidelis {
namespace {

constexpr Duration kInventoryTimeout = 10s;
constexpr Duration kRepairRequestTimeout = 2s;

/// By node ID.
using NodeChunks = std::map<uint32_t, std::set<ChunkKey>>;

/// Erases those of an attempt's `chunks` that their nodes list as intact. Returns the nodes that
/// have answered. An `attempt_id` of 0 stands for all attempts.
std::set<uint32_t> erase_intact_chunks(const CoordinatorContext& context, uint64_t attempt_id,
                                       NodeChunks& chunks) {
  std::vector<proto::HeartbeatRequest> nodes = context.registry.list_live_nodes();
  std::erase_if(nodes, [&](const auto& node) { return !chunks.contains(node.node_id()); });
  proto::GetInventoryRequest request;
  request.set_attempt_id(attempt_id);
  const auto replies = call_nodes<proto::GetInventoryResponse>(
      context.session.get_rpc_client(), nodes, request, {.timeout = kInventoryTimeout});
  std::set<uint32_t> node_ids;
  for (size_t index = 0; index < nodes.size(); ++index) {
    if (!replies[index]) continue;
    node_ids.insert(nodes[index].node_id());
    for (const proto::InventoryEntry& entry : replies[index]->message.chunks()) {
      if (!entry.is_corrupt())
        chunks[nodes[index].node_id()].erase(make_chunk_key(entry.chunk_id()));
    }
  }
  return node_ids;
}

/// Counts the slots for which `is_lost(node_id, key)` holds for each copy that could serve them.
template <typename Predicate>
size_t count_lost_slots(const proto::Stripe& stripe, Predicate is_lost) {
  size_t slot_count = 0;
  for (uint32_t index = 0; index < get_slot_count(stripe); ++index) {
    const proto::Slot& slot = stripe.slots(static_cast<int>(index));
    const bool has_second_copy = has_complete_secondary(slot) && slot.secondary().node_id() != 0;
    if (is_lost(slot.primary().node_id(), make_chunk_key(stripe, index, false)) &&
        (!has_second_copy ||
         is_lost(slot.secondary().node_id(), make_chunk_key(stripe, index, true)))) {
      ++slot_count;
    }
  }
  return slot_count;
}

/// A withdrawal raises the revision of the batch's record, but not this one.
int64_t get_commit_revision(const CatalogSnapshot& snapshot, const Batch& batch) {
  return snapshot.get_mod_revision(make_event_key(batch.record.commit_sequence()));
}

/// Adds the chunks of those stripes of `batch` that new disks could leave unreadable. A node is
/// registered again when its disk changes, so only later registrations than the batch's commit
/// and than `accepted_revision` need a look.
void add_suspect_chunks(const CatalogSnapshot& snapshot, const Batch& batch,
                        int64_t accepted_revision, NodeChunks& chunks) {
  const int64_t known_revision = std::max(get_commit_revision(snapshot, batch), accepted_revision);
  for (const auto& stored : batch.stripes) {
    if (!stored) continue;
    const proto::Stripe stripe = stored->parse_stripe();
    NodeChunks suspect_chunks;
    const size_t slot_count = count_lost_slots(stripe, [&](uint32_t node_id, const ChunkKey& key) {
      const auto node = snapshot.get_nodes().find(node_id);
      const bool is_suspect =
          node != snapshot.get_nodes().end() && node->second.get_disk_revision() > known_revision;
      if (is_suspect) suspect_chunks[node_id].insert(key);
      return is_suspect;
    });
    if (slot_count <= kParitySlotCount) continue;
    for (auto& [node_id, keys] : suspect_chunks) chunks[node_id].merge(keys);
  }
}

template <typename Predicate>
bool is_batch_readable(const Batch& batch, Predicate is_lost) {
  return std::ranges::all_of(batch.stripes, [&](const auto& stored) {
    return !stored || count_lost_slots(stored->parse_stripe(), is_lost) <= kParitySlotCount;
  });
}

/// Has the leader treat `batch` as an open ingest, and returns the error on which the client
/// retries.
Error request_repair(const CoordinatorContext& context, const Batch& batch,
                     std::string_view cause) {
  if (batch.is_committed()) {
    proto::ExpediteRepairRequest request;
    request.set_attempt_id(batch.record.attempt_id());
    // The client's retry repeats it.
    std::ignore = context.session.call_coordinator<proto::Empty>(request, kRepairRequestTimeout);
  }
  return make_error(ErrorCode::kUnavailable, "batch \"{}\" awaits repair before its {}: {}",
                    batch.record.batch_name(), batch.is_committed() ? "acknowledgment" : "commit",
                    cause);
}

/// Fails if the machines that accept chunks, and those with a primary that is not among
/// `unconfirmed_chunks`, are too few for a stripe of `batch`.
Status check_repair_capacity(const CoordinatorContext& context, const Batch& batch,
                             const NodeChunks& unconfirmed_chunks) {
  std::set<std::string> writable_machines;
  std::map<uint32_t, std::string> unwritable_machines;
  for (const PlacementNode& node :
       make_placement_nodes(context.registry.list_nodes(), *context.catalog.get_snapshot())) {
    if (node.accepts_chunks) writable_machines.insert(node.machine);
    unwritable_machines[node.node_id] = node.machine;
  }
  std::erase_if(unwritable_machines,
                [&](const auto& entry) { return writable_machines.contains(entry.second); });
  for (const auto& stored : batch.stripes) {
    if (!stored) continue;
    const proto::Stripe stripe = stored->parse_stripe();
    size_t machine_count = writable_machines.size();
    for (uint32_t slot_index = 0; slot_index < get_slot_count(stripe); ++slot_index) {
      const uint32_t node_id = get_chunk(stripe, slot_index, false).node_id();
      machine_count +=
          unwritable_machines.contains(node_id) &&
          !unconfirmed_chunks.at(node_id).contains(make_chunk_key(stripe, slot_index, false));
    }
    if (machine_count >= get_slot_count(stripe)) continue;
    return make_error(ErrorCode::kResourceExhausted,
                      "too few healthy machines for a stripe: required_machine_count={} "
                      "usable_machine_count={}",
                      get_slot_count(stripe), machine_count);
  }
  return {};
}

/// Whether each node that is not live has been silent for the node timeout, and is down for the
/// maintenance leader too. This coordinator may be the only one that misses heartbeats.
bool confirm_absent_nodes(const CoordinatorContext& context) {
  std::set<std::string> absent_addresses;
  for (const NodeStatus& node : context.registry.list_nodes()) {
    if (node.is_live) continue;
    if (node.inactivity_duration < context.config.node_timeout) return false;
    absent_addresses.insert(node.record.address());
  }
  const auto status = context.session.call_coordinator<proto::ClusterStatus>(
      proto::GetStatusRequest(), kRepairRequestTimeout);
  return status && std::ranges::none_of(status->machines(), [&](const auto& machine) {
           return std::ranges::any_of(machine.nodes(), [&](const proto::NodeStatus& node) {
             return node.is_live() && absent_addresses.contains(node.address());
           });
         });
}

/// Placement has spread each stripe, but a repair or new labels may have undone that.
Status confirm_rack_spread(const CoordinatorContext& context, const Batch& batch) {
  const std::vector<PlacementNode> nodes =
      make_placement_nodes(context.registry.list_nodes(), *context.catalog.get_snapshot());
  const auto capacity = StripeCapacity::measure_capacity(nodes);
  if (!capacity.requires_rack_spread()) return {};
  std::map<uint32_t, std::string_view> racks;
  for (const PlacementNode& node : nodes) racks[node.node_id] = node.rack;
  const auto domains = list_failure_domains(nodes, context.registry);
  for (const auto& stored : batch.stripes) {
    if (!stored) continue;
    const proto::Stripe stripe = stored->parse_stripe();
    // That ingest began before the labels. Only its second layout can give it a rack margin.
    if (get_slot_count(stripe) > capacity.spread_slot_count) {
      if (batch.is_committed() || compute_rack_margin(stripe, domains) >= 1) continue;
      if (has_complete_secondaries(stripe)) {
        return request_repair(context, batch,
                              fmt::format("stripe_index={} is too wide for the racks, and "
                                          "survives the loss of one only with its second layout",
                                          stripe.stripe_index()));
      }
      return make_error(
          ErrorCode::kFailedPrecondition,
          "batch \"{}\" has --position-fields and would not survive the loss of a rack: its "
          "stripes "
          "have slot_count={}, but the racks now hold {}. Add machines to the small racks; or "
          "ingest it again, after --abort if it has parts, which writes narrower stripes",
          batch.record.batch_name(), get_slot_count(stripe), capacity.spread_slot_count);
    }
    std::map<std::string_view, uint32_t> primary_counts;
    for (const proto::Slot& slot : stripe.slots()) {
      const std::string_view rack = racks[slot.primary().node_id()];
      if (rack.empty() || ++primary_counts[rack] <= kParitySlotCount) continue;
      return request_repair(context, batch,
                            fmt::format("rack=\"{}\" has over {} chunks of stripe_index={}", rack,
                                        kParitySlotCount, stripe.stripe_index()));
    }
  }
  return {};
}

}  // namespace

Status check_replaced_disks(const CoordinatorContext& context) {
  const SnapshotPointer snapshot = context.catalog.get_snapshot();
  int64_t revision = 0;
  for (const auto& [node_id, node] : snapshot->get_nodes())
    revision = std::max(revision, node.mod_revision);
  if (revision == context.registry.get_checked_revision()) return {};
  const auto accepted_revision = static_cast<int64_t>(
      snapshot->parse_value<proto::AcceptedDamage>(kAcceptedDamageKey).revision());
  NodeChunks chunks;
  for (const Batch* batch : snapshot->list_committed_batches()) {
    if (std::max(get_commit_revision(*snapshot, *batch), accepted_revision) >= revision) continue;
    add_suspect_chunks(*snapshot, *batch, accepted_revision, chunks);
  }
  if (chunks.empty()) return {};
  const std::set<uint32_t> node_ids = erase_intact_chunks(context, /*attempt_id=*/0, chunks);
  const auto is_unconfirmed = [&](uint32_t node_id, const ChunkKey& key) {
    const auto found = chunks.find(node_id);
    return found != chunks.end() && found->second.contains(key);
  };
  const auto is_absent = [&](uint32_t node_id, const ChunkKey& key) {
    return node_ids.contains(node_id) && is_unconfirmed(node_id, key);
  };
  // The result is cached unless the answer of a silent node could change it. The callers run
  // between a snapshot and its compare-and-swap, so their retries must not wait for that node.
  bool is_conclusive = true;
  // A move or an erasure may have deleted chunks since `snapshot`.
  const SnapshotPointer latest_snapshot = FIDELIS_TRY(context.catalog.synchronize_snapshot());
  for (const Batch* batch : latest_snapshot->list_committed_batches()) {
    if (is_batch_readable(*batch, is_unconfirmed)) continue;
    is_conclusive = false;
    if (is_batch_readable(*batch, is_absent)) continue;
    std::set<std::string> machines;
    for (const uint32_t node_id : node_ids) {
      if (std::ranges::count(chunks[node_id], batch->record.attempt_id(), &ChunkKey::attempt_id) !=
          0) {
        machines.insert(snapshot->find_node(node_id)->machine());
      }
    }
    return make_error(
        ErrorCode::kFailedPrecondition,
        "batch \"{}\" is unreadable, because machines=[{}] run on other data directories than "
        "before. "
        "Mount their disks; if those are lost, run `fidelis backup restore --damaged-only` or "
        "`fidelis admin accept-damage`, or withdraw that batch",
        batch->record.batch_name(), fmt::join(machines, ", "));
  }
  if (is_conclusive) context.registry.set_checked_revision(revision);
  return {};
}

Status confirm_primaries(const CoordinatorContext& context, const Batch& batch,
                         bool is_commit_of_parts) {
  FIDELIS_TRY(check_replaced_disks(context));
  NodeChunks unconfirmed_chunks;
  for (const auto& stored : batch.stripes) {
    if (!stored) continue;
    const proto::Stripe stripe = stored->parse_stripe();
    for (uint32_t slot_index = 0; slot_index < get_slot_count(stripe); ++slot_index) {
      unconfirmed_chunks[get_chunk(stripe, slot_index, false).node_id()].insert(
          make_chunk_key(stripe, slot_index, false));
    }
  }
  erase_intact_chunks(context, batch.record.attempt_id(), unconfirmed_chunks);
  for (const auto& [node_id, chunks] : unconfirmed_chunks) {
    if (chunks.empty()) continue;
    const Status capacity = check_repair_capacity(context, batch, unconfirmed_chunks);
    if (!capacity && is_commit_of_parts && confirm_absent_nodes(context)) {
      return capacity.get_error().add_context(
          fmt::format("batch \"{}\" keeps its parts, but does not count as saved; start or add "
                      "machines, or cancel a drain, and run the same command again",
                      batch.record.batch_name()));
    }
    return request_repair(
        context, batch,
        fmt::format("node_id={} does not confirm {}{}", node_id, format_chunk_key(*chunks.begin()),
                    capacity ? "" : "; " + capacity.get_error().message));
  }
  return confirm_rack_spread(context, batch);
}

}  // namespace fidelis
