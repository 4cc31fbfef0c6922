#pragma once

#include "model/stripe_record.h"

/// The content of a chunk key never changes. So a position-major chunk of format 2 has another
/// Chunk.version than one of format 1, and a node can hold both.
namespace fidelis {

inline constexpr uint32_t kSecondFormatFlag = 1U << 31;

/// Returns the Stripe.version that introduced the cells of the chunk.
inline uint32_t get_cell_version(const ChunkKey& key) {
  return key.is_secondary ? key.version & ~kSecondFormatFlag : key.version;
}

inline uint8_t get_position_major_format(const proto::Slot& slot) {
  return (slot.secondary().version() & kSecondFormatFlag) != 0 ? 2 : 1;
}

/// Gives a tile a position-major chunk of the latest format, which is yet to be built.
inline void reset_position_major_chunk(uint64_t estimated_size_bytes, proto::Slot& slot) {
  slot.clear_secondary();
  slot.mutable_secondary()->set_size_bytes(estimated_size_bytes);
  slot.mutable_secondary()->set_version(slot.primary().version() | kSecondFormatFlag);
}

}  // namespace fidelis
