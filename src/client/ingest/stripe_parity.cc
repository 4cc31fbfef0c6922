#include "client/ingest/stripe_parity.h"

#include <algorithm>
#include <numeric>

#include "base/digest.h"
#include "erasure/reed_solomon.h"

namespace fidelis {
namespace {

Result<SlotDecoder> create_verifier(uint32_t data_slot_count, size_t size_bytes) {
  std::vector<uint32_t> slots(data_slot_count + kParitySlotCount);
  std::iota(slots.begin(), slots.end(), 0);
  return SlotDecoder::create_decoder(data_slot_count, std::span(slots).subspan(kParitySlotCount),
                                     std::span(slots).first(kParitySlotCount), size_bytes);
}

Status check_decoded_slot(const proto::Stripe& record, int slot_index, ByteSpan decoded) {
  const proto::Chunk& expected = record.slots(slot_index).primary();
  const ByteSpan padding = decoded.subspan(expected.size_bytes());
  if (compute_digest(decoded.first(expected.size_bytes())) ==
          Digest::parse_bytes(expected.digest()) &&
      std::ranges::all_of(padding, [](uint8_t byte) { return byte == 0; })) {
    return {};
  }
  return make_error(ErrorCode::kCorruption,
                    "parity does not reproduce slot_index={}; this machine's memory may be faulty",
                    slot_index);
}

}  // namespace

Result<StripeWithParity> add_verified_parity(const PendingStripe& chunks) {
  const auto data_slot_count = static_cast<uint32_t>(chunks.size());
  size_t size_bytes = 0;
  for (const PendingChunk& chunk : chunks)
    size_bytes = std::max(size_bytes, chunk.payload.get_size());
  SlotDecoder encoder =
      FIDELIS_TRY(SlotDecoder::create_parity_encoder(data_slot_count, size_bytes));
  SlotDecoder verifier = FIDELIS_TRY(create_verifier(data_slot_count, size_bytes));

  proto::Stripe record;
  const auto add_slot = [&](const proto::Slot& slot, ByteSpan payload) {
    const auto slot_index = static_cast<uint32_t>(record.slots_size());
    if (slot_index < data_slot_count) encoder.add_source(slot_index, payload);
    if (slot_index >= kParitySlotCount) verifier.add_source(slot_index, payload);
    *record.add_slots() = slot;
  };
  for (const PendingChunk& chunk : chunks) {
    add_slot(chunk.slot, FIDELIS_TRY(chunk.payload.load_bytes()));
  }
  for (const Buffer& parity : encoder.get_targets()) {
    proto::Slot slot;
    slot.set_kind(proto::SLOT_KIND_PARITY);
    slot.mutable_primary()->set_size_bytes(parity.size());
    slot.mutable_primary()->set_digest(compute_digest(parity).serialize_bytes());
    add_slot(slot, parity);
  }
  for (int slot_index = 0; slot_index < static_cast<int>(kParitySlotCount); ++slot_index) {
    FIDELIS_TRY(check_decoded_slot(record, slot_index, verifier.get_targets()[slot_index]));
  }
  return StripeWithParity{std::move(record), encoder.get_targets()};
}

}  // namespace fidelis
