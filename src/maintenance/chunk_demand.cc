#include "maintenance/chunk_demand.h"

#include <algorithm>

#include "executor/disk_speeds.h"

namespace fidelis {

std::vector<ChunkDemand> list_chunk_demands(std::span<const NodeStatus> nodes) {
  constexpr size_t kMaxDemandCount = 256;
  std::vector<std::pair<const proto::DegradedChunk*, uint32_t>> reports;
  for (const NodeStatus& node : nodes) {
    if (!node.is_live) continue;
    for (const auto& chunk : node.heartbeat.degraded_chunks()) {
      reports.emplace_back(&chunk, node.record.node_id());
    }
  }
  std::ranges::sort(reports, std::greater(),
                    [](const auto& report) { return report.first->excess_bytes(); });
  reports.resize(std::min(reports.size(), kMaxDemandCount));

  std::vector<ChunkDemand> demands;
  demands.reserve(reports.size());
  for (const auto& [chunk, node_id] : reports) {
    const proto::ChunkId& id = chunk->chunk_id();
    demands.push_back({{id.attempt_id(), id.stripe_index()},
                       {id.slot_index(), !id.is_secondary()},
                       node_id,
                       chunk->excess_bytes()});
  }
  return demands;
}

std::set<uint32_t> list_slow_nodes(std::span<const NodeStatus> nodes) {
  std::vector<const proto::NodeLoad*> loads;
  for (const NodeStatus& node : nodes) {
    if (node.is_live) loads.push_back(&node.heartbeat.load());
  }
  const DiskSpeeds speeds(loads);
  std::set<uint32_t> node_ids;
  for (const NodeStatus& node : nodes) {
    if (node.is_live && speeds.is_slow(node.heartbeat.load()))
      node_ids.insert(node.record.node_id());
  }
  return node_ids;
}

bool check_demanded_nodes(const StripeTable& table, ChunkDemand demand, InventoryPoller& poller) {
  const StripeRecord* const record = table.find_record(demand.stripe_id);
  if (record == nullptr) return false;
  const proto::Stripe stripe = record->parse_stripe();
  const auto [slot_index, is_secondary] = demand.position;
  if (slot_index >= get_slot_count(stripe)) return false;
  const uint32_t counterpart_node_id = get_chunk(stripe, slot_index, !is_secondary).node_id();
  const bool is_reconstructed = counterpart_node_id != demand.reporter_node_id;
  const uint32_t node_id = get_chunk(stripe, demand.position).node_id();
  poller.request_liveness_check(node_id, is_reconstructed);
  if (!is_reconstructed) return !poller.is_rack_in_doubt(node_id);
  poller.request_liveness_check(counterpart_node_id, /*has_short_timeout=*/true);
  return !poller.is_liveness_in_doubt(counterpart_node_id);
}

}  // namespace fidelis
