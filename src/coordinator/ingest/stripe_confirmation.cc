#include "coordinator/ingest/stripe_confirmation.h"

#include "catalog/node_calls.h"
#include "model/stripe_record.h"
#include "proto/node.pb.h"

namespace fidelis {

Status confirm_primaries(const CoordinatorContext& context, const Batch& batch) {
  constexpr Duration kInventoryTimeout = 10s;
  std::map<uint32_t, std::set<ChunkKey>> unconfirmed_chunks;
  for (const auto& stored : batch.stripes) {
    if (!stored) continue;
    const proto::Stripe stripe = stored->parse_stripe();
    for (uint32_t slot_index = 0; slot_index < get_slot_count(stripe); ++slot_index) {
      unconfirmed_chunks[get_chunk(stripe, slot_index, false).node_id()].insert(
          make_chunk_key(stripe, slot_index, false));
    }
  }
  std::vector<proto::HeartbeatRequest> nodes = context.registry.list_live_nodes();
  std::erase_if(nodes,
                [&](const auto& node) { return !unconfirmed_chunks.contains(node.node_id()); });
  proto::GetInventoryRequest request;
  request.set_attempt_id(batch.record.attempt_id());
  const auto replies = call_nodes<proto::GetInventoryResponse>(
      context.session.get_rpc_client(), nodes, request, {.timeout = kInventoryTimeout});
  for (size_t index = 0; index < nodes.size(); ++index) {
    if (!replies[index]) continue;
    for (const proto::InventoryEntry& entry : replies[index]->message.chunks()) {
      if (entry.is_corrupt()) continue;
      unconfirmed_chunks[nodes[index].node_id()].erase(make_chunk_key(entry.chunk_id()));
    }
  }
  for (const auto& [node_id, chunks] : unconfirmed_chunks) {
    if (chunks.empty()) continue;
    return make_error(
        ErrorCode::kUnavailable,
        "batch \"{}\" awaits repair before its commit: node_id={} does not confirm {}",
        batch.record.batch_name(), node_id, format_chunk_key(*chunks.begin()));
  }
  return {};
}

}  // namespace fidelis
