#pragma once

#include <algorithm>
#include <vector>

#include "model/sparse_slot.h"

namespace fidelis {

struct StripeId {
  uint64_t attempt_id = 0;
  uint32_t stripe_index = 0;

  auto operator<=>(const StripeId&) const = default;
};

inline StripeId get_stripe_id(const proto::Stripe& stripe) {
  return {stripe.attempt_id(), stripe.stripe_index()};
}

/// Identifies a chunk within its stripe.
struct ChunkPosition {
  uint32_t slot_index = 0;
  bool is_secondary = false;

  ChunkPosition get_counterpart() const { return {slot_index, !is_secondary}; }
  bool is_sparse() const { return is_sparse_slot_index(slot_index); }
  auto operator<=>(const ChunkPosition&) const = default;
};

/// For a sparse slot, returns the data slot that it belongs to.
inline const proto::Slot& get_slot(const proto::Stripe& stripe, ChunkPosition position) {
  return stripe.slots(static_cast<int>(position.slot_index % kFirstSparseSlotIndex));
}
inline const proto::Chunk& get_chunk(const proto::Stripe& stripe, ChunkPosition position) {
  return get_chunk(stripe, position.slot_index, position.is_secondary);
}
inline proto::Chunk& get_mutable_chunk(proto::Stripe& stripe, ChunkPosition position) {
  return get_mutable_chunk(stripe, position.slot_index, position.is_secondary);
}
inline ChunkKey make_chunk_key(const proto::Stripe& stripe, ChunkPosition position) {
  return make_chunk_key(stripe, position.slot_index, position.is_secondary);
}

/// Whether each data slot can be rebuilt from its secondary, once that is built.
inline bool has_complete_secondaries(const proto::Stripe& stripe) {
  return std::ranges::count_if(stripe.slots(), has_complete_secondary) ==
         get_data_slot_count(stripe);
}

/// Whether `tombstone` names a copy of the recorded version of a chunk. False for a sparse slot.
inline bool names_current_chunk(const proto::Stripe& stripe, const proto::Tombstone& tombstone) {
  const proto::ChunkId& id = tombstone.chunk_id();
  return id.slot_index() < get_slot_count(stripe) &&
         id.version() == get_chunk(stripe, id.slot_index(), id.is_secondary()).version();
}

/// Returns every primary, then every secondary, built or not. It omits the sparse slots.
inline std::vector<ChunkPosition> list_chunk_positions(const proto::Stripe& stripe) {
  std::vector<ChunkPosition> positions;
  positions.reserve(2 * get_slot_count(stripe));
  for (const bool is_secondary : {false, true}) {
    for (uint32_t slot_index = 0; slot_index < get_slot_count(stripe); ++slot_index) {
      const ChunkPosition position{slot_index, is_secondary};
      if (!is_secondary || has_secondary(get_slot(stripe, position))) positions.push_back(position);
    }
  }
  return positions;
}

/// Returns the chunks that have a location, with those of the sparse slots.
inline std::vector<ChunkPosition> list_located_positions(const proto::Stripe& stripe) {
  std::vector<ChunkPosition> positions = list_chunk_positions(stripe);
  for (const proto::SparseSlot& slot : stripe.sparse_slots()) {
    positions.insert(positions.end(), {{slot.slot_index(), false}, {slot.slot_index(), true}});
  }
  std::erase_if(positions,
                [&](auto position) { return get_chunk(stripe, position).node_id() == 0; });
  return positions;
}

}  // namespace fidelis
