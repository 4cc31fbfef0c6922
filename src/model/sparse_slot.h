#pragma once

#include "model/stripe_record.h"

/// Accessors for proto::SparseSlot.
namespace fidelis {

/// A sparse slot's index is this plus that of a data slot.
inline constexpr uint32_t kFirstSparseSlotIndex = 32;

inline bool is_sparse_slot_index(uint32_t slot_index) {
  return slot_index >= kFirstSparseSlotIndex;
}

/// These return null unless `stripe` has a sparse slot with `slot_index`.
const proto::SparseSlot* find_sparse_slot(const proto::Stripe& stripe, uint32_t slot_index);
proto::SparseSlot* find_mutable_sparse_slot(proto::Stripe& stripe, uint32_t slot_index);

/// Adds `slot`, or replaces the one with its index.
void set_sparse_slot(const proto::SparseSlot& slot, proto::Stripe& stripe);

inline const proto::Chunk& get_chunk(const proto::SparseSlot& slot, bool is_secondary) {
  return is_secondary ? slot.secondary() : slot.primary();
}

/// As validate_stripe_chunk(), but also accepts the chunk of a sparse slot.
Status validate_stored_chunk(const proto::Stripe& stripe, uint32_t slot_index, bool is_secondary);

}  // namespace fidelis
