#include "coordinator/backup/damage_service.h"

#include "catalog/restripe_state.h"
#include "coordinator/add_method.h"
#include "coordinator/planning/grant_issuer.h"
#include "maintenance/cluster_placer.h"
#include "maintenance/maintenance_keys.h"
#include "model/stripe_record.h"

namespace fidelis {
namespace {

/// A copy on the recorded node is readable at once. Maintenance adopts one on a machine without a
/// primary of the stripe, and copies any other.
const PlacementNode* select_holder(std::span<const PlacementNode> nodes,
                                   const CatalogSnapshot& snapshot, const proto::Stripe& stripe,
                                   const proto::PlaceRestoredChunkRequest& request) {
  std::set<std::string_view> machines;
  for (const proto::Slot& slot : stripe.slots()) {
    if (const auto* node = snapshot.find_node(slot.primary().node_id()))
      machines.insert(node->machine());
  }
  const ChunkKey key = make_chunk_key(request.chunk_id());
  const proto::Chunk& chunk = get_chunk(stripe, key.slot_index, false);
  const auto compute_rank = [&](const PlacementNode& node) {
    return std::tuple(node.node_id != chunk.node_id(), machines.contains(node.machine),
                      mix_bits(std::hash<ChunkKey>()(key) + node.node_id));
  };
  const PlacementNode* holder = nullptr;
  for (const PlacementNode& node : nodes) {
    if (!node.accepts_chunks || std::ranges::count(request.failed_node_ids(), node.node_id) != 0)
      continue;
    if (holder == nullptr || compute_rank(node) < compute_rank(*holder)) holder = &node;
  }
  return holder;
}

}  // namespace

DamageService::DamageService(const CoordinatorContext& context) : context_(context) {
  constexpr Access kAccess = Access::kAdminOrServer;
  add_method(context, kAccess, Audit::kRecorded, *this, &DamageService::accept_damage);
  add_method(context, kAccess, Audit::kRecorded, *this, &DamageService::place_restored_chunk);
}

Result<proto::Empty> DamageService::accept_damage(const proto::AcceptDamageRequest& request) {
  FIDELIS_TRY(retry_transaction(context_.catalog, [&](const CatalogSnapshot& snapshot) -> Status {
    const uint64_t revision = request.damage().revision();
    if (std::cmp_greater(revision, snapshot.get_revision())) {
      return make_error(ErrorCode::kInvalidArgument, "revision={} exceeds the catalog's {}",
                        revision, snapshot.get_revision());
    }
    if (snapshot.parse_value<proto::AcceptedDamage>(kAcceptedDamageKey).revision() > revision)
      return {};
    FIDELIS_TRY(context_.event_log.append_event(
        snapshot,
        Transaction().put_value(kAcceptedDamageKey, request.damage().SerializeAsString())));
    return {};
  }));
  FIDELIS_TRY(context_.event_log.replicate_events());
  return proto::Empty();
}

Result<proto::PlaceStripeResponse> DamageService::place_restored_chunk(
    const proto::PlaceRestoredChunkRequest& request, const ServerCall& call) {
  const SnapshotPointer snapshot = FIDELIS_TRY(context_.catalog.synchronize_snapshot());
  const ChunkKey key = make_chunk_key(request.chunk_id());
  const Batch* batch = snapshot->find_batch(key.attempt_id);
  const StoredStripe* stored = batch != nullptr && batch->is_committed()
                                   ? find_current_stripe(*batch, key.stripe_index)
                                   : nullptr;
  proto::PlaceStripeResponse response;
  proto::Stripe& stripe = *response.mutable_stripe();
  if (stored != nullptr) stripe = stored->parse_stripe();
  if (stored == nullptr || key.slot_index >= stored->data_slots.size() ||
      make_chunk_key(stripe, key.slot_index, false) != key) {
    return make_error(ErrorCode::kConflict, "no committed stripe has the data chunk {}",
                      format_chunk_key(key));
  }
  const std::vector<PlacementNode> nodes =
      make_placement_nodes(context_.registry.list_nodes(), *snapshot);
  const PlacementNode* holder = select_holder(nodes, *snapshot, stripe, request);
  if (holder == nullptr) {
    return make_error(ErrorCode::kUnavailable, "no live node accepts {}", format_chunk_key(key));
  }
  stripe.clear_tombstones();
  stripe.clear_sparse_slots();
  proto::Chunk& chunk = get_mutable_chunk(stripe, key.slot_index, false);
  chunk.set_node_id(holder->node_id);
  // Every tombstone has a lower generation.
  chunk.set_generation(stripe.generation());
  context_.registry.add_endpoints(*response.mutable_nodes());
  response.set_grant(
      FIDELIS_TRY(GrantIssuer::create_issuer(*snapshot, call.get_peer())).sign_write_grant(stripe));
  return response;
}

}  // namespace fidelis
