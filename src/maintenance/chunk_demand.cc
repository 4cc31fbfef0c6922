#include "maintenance/chunk_demand.h"

#include <algorithm>

namespace fidelis {

std::vector<ChunkDemand> list_chunk_demands(std::span<const NodeStatus> nodes) {
  constexpr size_t kMaxDemandCount = 64;
  std::vector<const proto::DegradedChunk*> chunks;
  for (const NodeStatus& node : nodes) {
    if (!node.is_live) continue;
    for (const auto& chunk : node.heartbeat.degraded_chunks()) chunks.push_back(&chunk);
  }
  std::ranges::sort(chunks, std::greater(), &proto::DegradedChunk::bytes_read);
  chunks.resize(std::min(chunks.size(), kMaxDemandCount));

  std::vector<ChunkDemand> demands;
  demands.reserve(chunks.size());
  for (const proto::DegradedChunk* chunk : chunks) {
    const proto::ChunkId& id = chunk->chunk_id();
    demands.push_back(
        {{id.attempt_id(), id.stripe_index()}, {id.slot_index(), !id.is_secondary()}});
  }
  return demands;
}

uint32_t find_demanded_node(const StripeTable& table, ChunkDemand demand) {
  const StripeRecord* const record = table.find_record(demand.stripe_id);
  if (record == nullptr) return 0;
  const proto::Stripe stripe = record->parse_stripe();
  if (demand.position.slot_index >= get_slot_count(stripe)) return 0;
  return get_chunk(stripe, demand.position).node_id();
}

}  // namespace fidelis
