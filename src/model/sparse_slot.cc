#include "model/sparse_slot.h"

#include <algorithm>

#include "model/page_format.h"

namespace fidelis {

const proto::SparseSlot* find_sparse_slot(const proto::Stripe& stripe, uint32_t slot_index) {
  if (!is_sparse_slot_index(slot_index)) return nullptr;
  const auto& slots = stripe.sparse_slots();
  const auto slot = std::ranges::find(slots, slot_index, &proto::SparseSlot::slot_index);
  return slot == slots.end() ? nullptr : &*slot;
}

proto::SparseSlot* find_mutable_sparse_slot(proto::Stripe& stripe, uint32_t slot_index) {
  auto& slots = *stripe.mutable_sparse_slots();
  const auto slot = std::ranges::find(slots, slot_index, &proto::SparseSlot::slot_index);
  return slot == slots.end() ? nullptr : &*slot;
}

void set_sparse_slot(const proto::SparseSlot& slot, proto::Stripe& stripe) {
  proto::SparseSlot* const existing = find_mutable_sparse_slot(stripe, slot.slot_index());
  *(existing != nullptr ? existing : stripe.add_sparse_slots()) = slot;
}

Status validate_stored_chunk(const proto::Stripe& stripe, uint32_t slot_index, bool is_secondary) {
  const proto::SparseSlot* const slot = find_sparse_slot(stripe, slot_index);
  if (slot != nullptr && get_chunk(*slot, is_secondary).size_bytes() <= kMaxChunkBytes) return {};
  return validate_stripe_chunk(stripe, slot_index, is_secondary);
}

}  // namespace fidelis
