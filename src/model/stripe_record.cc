#include "model/stripe_record.h"

#include "base/byte_io.h"
#include "model/page_format.h"
#include "model/sparse_slot.h"

namespace fidelis {

ChunkKey make_chunk_key(const proto::ChunkId& chunk_id) {
  return {chunk_id.attempt_id(), chunk_id.stripe_index(), chunk_id.slot_index(),
          chunk_id.is_secondary(), chunk_id.version()};
}

ChunkKey make_chunk_key(const proto::Stripe& stripe, uint32_t slot_index, bool is_secondary) {
  return {stripe.attempt_id(), stripe.stripe_index(), slot_index, is_secondary,
          get_chunk(stripe, slot_index, is_secondary).version()};
}

proto::ChunkId make_chunk_id(const ChunkKey& key) {
  proto::ChunkId chunk_id;
  chunk_id.set_attempt_id(key.attempt_id);
  chunk_id.set_stripe_index(key.stripe_index);
  chunk_id.set_slot_index(key.slot_index);
  chunk_id.set_is_secondary(key.is_secondary);
  chunk_id.set_version(key.version);
  return chunk_id;
}

proto::ChunkId make_chunk_id(const proto::Stripe& stripe, uint32_t slot_index, bool is_secondary) {
  return make_chunk_id(make_chunk_key(stripe, slot_index, is_secondary));
}

std::array<uint8_t, kEncodedChunkKeyBytes> encode_chunk_key(const ChunkKey& key) {
  std::array<uint8_t, kEncodedChunkKeyBytes> bytes{};
  store_unaligned(&bytes[0], key.attempt_id);
  store_unaligned(&bytes[8], key.stripe_index);
  store_unaligned(&bytes[12], key.slot_index);
  store_unaligned(&bytes[16], uint32_t{key.is_secondary});
  store_unaligned(&bytes[20], key.version);
  return bytes;
}

ChunkKey decode_chunk_key(std::span<const uint8_t, kEncodedChunkKeyBytes> bytes) {
  return {load_unaligned<uint64_t>(&bytes[0]), load_unaligned<uint32_t>(&bytes[8]),
          load_unaligned<uint32_t>(&bytes[12]), load_unaligned<uint32_t>(&bytes[16]) != 0,
          load_unaligned<uint32_t>(&bytes[20])};
}

std::string format_chunk_key(const ChunkKey& key) {
  return fmt::format("attempt_id={:016x} stripe_index={} slot_index={} is_secondary={} version={}",
                     key.attempt_id, key.stripe_index, key.slot_index, key.is_secondary,
                     key.version);
}

const proto::Chunk& get_chunk(const proto::Slot& slot, bool is_secondary) {
  return is_secondary ? slot.secondary() : slot.primary();
}

const proto::Chunk& get_chunk(const proto::Stripe& stripe, uint32_t slot_index, bool is_secondary) {
  if (const proto::SparseSlot* slot = find_sparse_slot(stripe, slot_index)) {
    return get_chunk(*slot, is_secondary);
  }
  FIDELIS_CHECK(slot_index < get_slot_count(stripe));
  return get_chunk(stripe.slots(static_cast<int>(slot_index)), is_secondary);
}

proto::Chunk& get_mutable_chunk(proto::Stripe& stripe, uint32_t slot_index, bool is_secondary) {
  if (proto::SparseSlot* slot = find_mutable_sparse_slot(stripe, slot_index)) {
    return is_secondary ? *slot->mutable_secondary() : *slot->mutable_primary();
  }
  FIDELIS_CHECK(slot_index < get_slot_count(stripe));
  proto::Slot& slot = *stripe.mutable_slots(static_cast<int>(slot_index));
  return is_secondary ? *slot.mutable_secondary() : *slot.mutable_primary();
}

void set_content(const ChunkSummary& content, proto::Chunk& chunk) {
  chunk.set_size_bytes(content.size_bytes);
  chunk.set_index_size_bytes(content.index_size_bytes);
  chunk.set_digest(content.digest.serialize_bytes());
}

ChunkSummary get_content(const proto::Chunk& chunk) {
  return {chunk.size_bytes(), chunk.index_size_bytes(), Digest::parse_bytes(chunk.digest())};
}

Status validate_stripe(const proto::Stripe& stripe) {
  const uint32_t slot_count = get_slot_count(stripe);
  if (slot_count <= kParitySlotCount || slot_count > kMaxDataSlotCount + kParitySlotCount) {
    return make_error(ErrorCode::kInvalidArgument, "invalid stripe: stripe_index={} slot_count={}",
                      stripe.stripe_index(), slot_count);
  }
  for (uint32_t slot_index = 0; slot_index < slot_count; ++slot_index) {
    const proto::Slot& slot = stripe.slots(static_cast<int>(slot_index));
    const bool has_expected_kind =
        slot_index < get_data_slot_count(stripe)
            ? slot.kind() == proto::SLOT_KIND_TILE || slot.kind() == proto::SLOT_KIND_SITE
            : slot.kind() == proto::SLOT_KIND_PARITY;
    const uint64_t size_bytes =
        std::max(slot.primary().size_bytes(), slot.secondary().size_bytes());
    if (!has_expected_kind || size_bytes > kMaxChunkBytes) {
      return make_error(ErrorCode::kInvalidArgument,
                        "invalid slot: stripe_index={} slot_index={} kind={} size_bytes={}",
                        stripe.stripe_index(), slot_index, static_cast<int>(slot.kind()),
                        size_bytes);
    }
  }
  return {};
}

Status validate_stripe_chunk(const proto::Stripe& stripe, uint32_t slot_index, bool is_secondary) {
  FIDELIS_TRY(validate_stripe(stripe));
  if (slot_index >= get_slot_count(stripe) ||
      (is_secondary && !has_secondary(stripe.slots(static_cast<int>(slot_index))))) {
    return make_error(ErrorCode::kInvalidArgument,
                      "no such chunk in the stripe: stripe_index={} slot_index={} is_secondary={}",
                      stripe.stripe_index(), slot_index, is_secondary);
  }
  return {};
}

ChunkKind get_chunk_kind(const proto::Slot& slot, bool is_secondary) {
  if (slot.kind() == proto::SLOT_KIND_SITE) return ChunkKind::kSite;
  if (slot.kind() == proto::SLOT_KIND_PARITY) return ChunkKind::kParity;
  return is_secondary ? ChunkKind::kPositionMajor : ChunkKind::kSampleMajor;
}

std::string_view get_chunk_kind_name(ChunkKind kind) {
  static constexpr std::array<std::string_view, kChunkKindCount + 1> kNames = {
      "sample_major", "position_major", "site", "parity", "sparse"};
  return kNames[static_cast<size_t>(kind)];
}

}  // namespace fidelis
