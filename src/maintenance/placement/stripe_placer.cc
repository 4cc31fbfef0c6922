#include "maintenance/placement/stripe_placer.h"

#include <algorithm>

#include "maintenance/placement/node_selection.h"

namespace fidelis {

void StripePlacer::update_nodes(std::span<const PlacementNode> nodes) { load_.update_nodes(nodes); }

void StripePlacer::update_stripe(const proto::Stripe& previous, const proto::Stripe& current) {
  forget_unrecorded_stripe(get_stripe_id(current));
  load_.update_stripe(previous, current);
}

Status StripePlacer::place_primaries(proto::Stripe& stripe,
                                     std::span<const uint32_t> failed_node_ids) {
  FIDELIS_TRY(validate_stripe(stripe));
  const auto has_failed = [&](uint32_t node_id) {
    return std::ranges::find(failed_node_ids, node_id) != failed_node_ids.end();
  };
  const auto exclude_failed_node = [&](const NodeLoad& node) {
    return has_failed(node.node_id) ? kExcludedPenalty : 0;
  };
  proto::Stripe placed = stripe;
  placed.set_generation(stripe.generation() + 1);

  forget_unrecorded_stripe(get_stripe_id(stripe));
  load_.update_stripe({}, placed);
  for (uint32_t slot_index = 0; slot_index < get_slot_count(placed); ++slot_index) {
    const ChunkPosition position{slot_index, false};
    if (has_failed(get_chunk(placed, position).node_id())) load_.move_chunk(placed, position, 0);
  }
  if (Status status = assign_primaries(load_, placed, exclude_failed_node); !status) {
    load_.update_stripe(placed, {});
    return status;
  }
  stripe = placed;
  unrecorded_stripes_[get_stripe_id(stripe)] = std::move(placed);
  return {};
}

void StripePlacer::forget_unrecorded_stripes(
    const std::function<bool(uint64_t attempt_id)>& has_ended) {
  for (auto entry = unrecorded_stripes_.begin(); entry != unrecorded_stripes_.end();) {
    const StripeId stripe_id = (entry++)->first;
    if (has_ended(stripe_id.attempt_id)) forget_unrecorded_stripe(stripe_id);
  }
}

void StripePlacer::forget_unrecorded_stripe(StripeId stripe_id) {
  const auto entry = unrecorded_stripes_.extract(stripe_id);
  if (entry) load_.update_stripe(entry.mapped(), {});
}

}  // namespace fidelis
