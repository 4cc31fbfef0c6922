#include "executor/batch_grants.h"

#include <algorithm>

#include "rpc/grant_signature.h"

namespace fidelis {
namespace {

uint32_t get_slot_bit(uint32_t slot_index) { return slot_index < 32 ? 1U << slot_index : 0; }

}  // namespace

Result<std::shared_ptr<const BatchGrants>> BatchGrants::parse_grants(
    google::protobuf::RepeatedPtrField<std::string> signed_grants,
    std::shared_ptr<const proto::PlanScanRequest> request) {
  const auto grants = std::make_shared<BatchGrants>();
  grants->request_ = std::move(request);
  for (std::string& bytes : signed_grants) {
    const proto::Grant grant = FIDELIS_TRY(parse_signed_grant(bytes));
    const auto signed_grant = std::make_shared<const std::string>(std::move(bytes));
    for (const proto::GrantedSparseChunk& chunk : grant.sparse_chunks()) {
      grants->sparse_grants_[{chunk.stripe_index(), chunk.slot_index()}] = signed_grant;
    }
    for (int index = 0; index < grant.stripe_indexes_size(); ++index) {
      Entry& entry = grants->entries_.emplace_back(
          Entry{grant.stripe_indexes(index), grant.slot_masks(index), 0, signed_grant});
      const auto hide_slot = [&](const auto& slot) {
        if (slot.stripe_index() != entry.stripe_index) return;
        entry.hidden_slot_mask |= get_slot_bit(slot.slot_index());
      };
      std::ranges::for_each(grant.hidden_samples(), hide_slot);
      std::ranges::for_each(grant.redacted_site_slots(), hide_slot);
    }
  }
  std::ranges::sort(grants->entries_, {}, &Entry::stripe_index);
  return grants;
}

SlotGrant BatchGrants::find_grant(uint32_t stripe_index, uint32_t slot_index) const {
  const uint32_t slot_bit = get_slot_bit(slot_index);
  for (const Entry& entry :
       std::ranges::equal_range(entries_, stripe_index, {}, &Entry::stripe_index)) {
    if ((entry.slot_mask & slot_bit) == 0) continue;
    return {entry.signed_grant, (entry.hidden_slot_mask & slot_bit) == 0, entry.slot_mask};
  }
  const auto sparse = sparse_grants_.find({stripe_index, slot_index});
  return sparse != sparse_grants_.end() ? SlotGrant{sparse->second} : SlotGrant();
}

}  // namespace fidelis
