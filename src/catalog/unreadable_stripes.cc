#include "catalog/unreadable_stripes.h"

#include <set>

#include "catalog/restripe_state.h"
#include "model/stripe_record.h"

namespace fidelis {
namespace {

/// Whether `is_source(slot_index, is_secondary)` holds for a complete chunk of k slots.
bool has_enough_sources(const proto::Stripe& stripe, const auto& is_source) {
  uint32_t slot_count = 0;
  for (uint32_t index = 0; index < get_slot_count(stripe); ++index) {
    slot_count +=
        is_source(index, false) ||
        (has_complete_secondary(stripe.slots(static_cast<int>(index))) && is_source(index, true));
  }
  return slot_count >= get_data_slot_count(stripe);
}

bool has_unlocated_chunk(const proto::Slot& slot) {
  return slot.primary().node_id() == 0 || (has_secondary(slot) && slot.secondary().node_id() == 0);
}

}  // namespace

UnreadableStripes list_unreadable_stripes(const CatalogSnapshot& snapshot,
                                          std::span<const proto::HeartbeatRequest> nodes) {
  std::set<uint32_t> node_ids;
  for (const proto::HeartbeatRequest& node : nodes) node_ids.insert(node.node_id());
  UnreadableStripes stripes;
  for (const Batch* batch : snapshot.list_committed_batches()) {
    for (uint32_t stripe_index = 0; stripe_index < batch->stripes.size(); ++stripe_index) {
      const StoredStripe* stored = find_current_stripe(*batch, stripe_index);
      if (stored == nullptr) continue;
      proto::Stripe stripe = stored->parse_stripe();
      const auto is_located = [&](uint32_t slot_index, bool is_secondary) {
        return node_ids.contains(get_chunk(stripe, slot_index, is_secondary).node_id());
      };
      if (std::ranges::any_of(stripe.slots(), has_unlocated_chunk) &&
          !has_enough_sources(stripe, is_located)) {
        stripes[batch->record.attempt_id()].push_back(std::move(stripe));
      }
    }
  }
  return stripes;
}

bool can_repair_stripe(const proto::Stripe& stripe, const proto::Stripe& recovered) {
  if (get_slot_count(recovered) != get_slot_count(stripe)) return false;
  return has_enough_sources(stripe, [&](uint32_t slot_index, bool is_secondary) {
    const proto::Chunk& chunk = get_chunk(stripe, slot_index, is_secondary);
    const proto::Chunk& copy = get_chunk(recovered, slot_index, is_secondary);
    return copy.node_id() != 0 && has_digest(chunk) && chunk.digest() == copy.digest() &&
           chunk.version() == copy.version();
  });
}

}  // namespace fidelis
