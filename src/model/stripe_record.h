#pragma once

#include <array>
#include <functional>
#include <span>
#include <string>
#include <string_view>

#include "base/random.h"
#include "base/result.h"
#include "codec/tile_encoder.h"
#include "proto/stripe.pb.h"
#include "reed_solomon/reed_solomon.h"

/// Accessors for the messages of proto/stripe.proto. A `slot_index` must be in the stripe.
namespace fidelis {

/// A ChunkId as an ordered and hashable value.
struct ChunkKey {
  uint64_t attempt_id = 0;
  uint32_t stripe_index = 0;
  uint32_t slot_index = 0;
  bool is_secondary = false;
  uint32_t version = 0;

  auto operator<=>(const ChunkKey&) const = default;
};

ChunkKey make_chunk_key(const proto::ChunkId& chunk_id);
ChunkKey make_chunk_key(const proto::Stripe& stripe, uint32_t slot_index, bool is_secondary);
proto::ChunkId make_chunk_id(const ChunkKey& key);
proto::ChunkId make_chunk_id(const proto::Stripe& stripe, uint32_t slot_index, bool is_secondary);

/// The fields in order, little-endian, `is_secondary` as 4 bytes.
inline constexpr size_t kEncodedChunkKeyBytes = 24;
std::array<uint8_t, kEncodedChunkKeyBytes> encode_chunk_key(const ChunkKey& key);
ChunkKey decode_chunk_key(std::span<const uint8_t, kEncodedChunkKeyBytes> bytes);

/// Returns "attempt_id=... stripe_index=... slot_index=... is_secondary=... version=...".
std::string format_chunk_key(const ChunkKey& key);

const proto::Chunk& get_chunk(const proto::Slot& slot, bool is_secondary);
/// These two also accept the index of a sparse slot that the stripe has (model/sparse_slot.h).
const proto::Chunk& get_chunk(const proto::Stripe& stripe, uint32_t slot_index, bool is_secondary);
proto::Chunk& get_mutable_chunk(proto::Stripe& stripe, uint32_t slot_index, bool is_secondary);

inline uint32_t get_slot_count(const proto::Stripe& stripe) {
  return static_cast<uint32_t>(stripe.slots_size());
}
inline uint32_t get_data_slot_count(const proto::Stripe& stripe) {
  return get_slot_count(stripe) - kParitySlotCount;
}

/// Whether the slot has a secondary chunk, built or not.
inline bool has_secondary(const proto::Slot& slot) {
  return slot.kind() != proto::SLOT_KIND_PARITY && slot.secondary().size_bytes() != 0;
}
/// False for a position-major chunk that has never been published; its size is then an estimate.
inline bool has_digest(const proto::Chunk& chunk) { return !chunk.digest().empty(); }
/// The content of a chunk record is its size, its index size and its digest.
ChunkSummary get_content(const proto::Chunk& chunk);
void set_content(const ChunkSummary& content, proto::Chunk& chunk);
/// Whether the slot's primary can be rebuilt from its secondary alone.
inline bool has_complete_secondary(const proto::Slot& slot) {
  return has_secondary(slot) && !slot.is_secondary_partial();
}

/// Checks a stripe from the network or a disk: 1 to 17 data slots, then 3 parity slots, and chunk
/// sizes within the limit. Errors: kInvalidArgument.
Status validate_stripe(const proto::Stripe& stripe);
/// As validate_stripe(), and checks that the stripe has the chunk.
Status validate_stripe_chunk(const proto::Stripe& stripe, uint32_t slot_index, bool is_secondary);

enum class ChunkKind : uint8_t { kSampleMajor, kPositionMajor, kSite, kParity, kSparse };
/// Without kSparse, which is in no slot.
inline constexpr size_t kChunkKindCount = 4;

ChunkKind get_chunk_kind(const proto::Slot& slot, bool is_secondary);
/// Returns "sample_major", "position_major", "site", "parity" or "sparse".
std::string_view get_chunk_kind_name(ChunkKind kind);

}  // namespace fidelis

template <>
struct std::hash<fidelis::ChunkKey> {
  size_t operator()(const fidelis::ChunkKey& key) const {
    const uint64_t position = uint64_t{key.stripe_index} << 32 ^ uint64_t { key.version } << 8 ^
                              uint64_t { key.slot_index } << 1 ^ uint64_t { key.is_secondary };
    return fidelis::mix_bits(key.attempt_id ^ fidelis::mix_bits(position));
  }
};
