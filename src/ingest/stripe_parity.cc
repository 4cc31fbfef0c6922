#include "ingest/stripe_parity.h"

#include <algorithm>
#include <numeric>

#include "base/digest.h"
#include "base/task_window.h"
#include "model/stripe_record.h"
#include "reed_solomon/reed_solomon.h"

namespace fidelis {
namespace {

/// The 6 targets of a range stay in the L2 cache.
constexpr uint64_t kRangeSizeBytes = uint64_t{96} << 10;
/// As many as one thread can keep up with, which digests and stores their results in order.
constexpr unsigned kMaxRangeTaskCount = 6;

Result<SlotDecoder> create_verifier(uint32_t data_slot_count, size_t size_bytes) {
  std::vector<uint32_t> slots(data_slot_count + kParitySlotCount);
  std::iota(slots.begin(), slots.end(), 0);
  return SlotDecoder::create_decoder(data_slot_count, std::span(slots).subspan(kParitySlotCount),
                                     std::span(slots).first(kParitySlotCount), size_bytes);
}

Error make_slot_error(std::string_view problem, size_t slot_index) {
  return make_error(ErrorCode::kCorruption,
                    "{} slot_index={}; this machine's memory or spill disk may be faulty", problem,
                    slot_index);
}

bool is_padded_copy(ByteSpan decoded, ByteSpan expected) {
  return std::ranges::equal(decoded.first(expected.size()), expected) &&
         std::ranges::all_of(decoded.subspan(expected.size()),
                             [](uint8_t byte) { return byte == 0; });
}

/// Returns `range` of every slot, with verified parity.
Result<std::vector<Buffer>> encode_range(const PendingStripe& chunks, ByteRange range) {
  const auto data_slot_count = static_cast<uint32_t>(chunks.size());
  SlotDecoder encoder =
      FIDELIS_TRY(SlotDecoder::create_parity_encoder(data_slot_count, range.size));
  SlotDecoder verifier = FIDELIS_TRY(create_verifier(data_slot_count, range.size));
  std::vector<Buffer> slots;
  const auto add_slot = [&](const Buffer& bytes) {
    const auto slot_index = static_cast<uint32_t>(slots.size());
    if (slot_index < data_slot_count) encoder.add_source(slot_index, bytes);
    if (slot_index >= kParitySlotCount) verifier.add_source(slot_index, bytes);
    slots.push_back(bytes);
  };
  for (const PendingChunk& chunk : chunks) {
    const uint64_t offset = std::min(range.offset, chunk.payload.get_size());
    const uint64_t end = std::min(range.get_end(), chunk.payload.get_size());
    add_slot(FIDELIS_TRY(chunk.payload.load_range({offset, end - offset})));
  }
  for (const Buffer& parity : encoder.get_targets()) add_slot(parity);
  for (size_t index = 0; index < kParitySlotCount; ++index) {
    if (!is_padded_copy(verifier.get_targets()[index], slots[index]))
      return make_slot_error("parity does not reproduce", index);
  }
  return slots;
}

}  // namespace

Result<StripeWithParity> add_verified_parity(const PendingStripe& chunks, SpillStore& store,
                                             ThreadPool& thread_pool) {
  uint64_t size_bytes = 0;
  for (const PendingChunk& chunk : chunks)
    size_bytes = std::max(size_bytes, chunk.payload.get_size());
  std::vector<SpillWriter> writers;
  while (writers.size() < kParitySlotCount)
    writers.push_back(FIDELIS_TRY(store.create_writer(size_bytes)));
  std::vector<DigestBuilder> digests(chunks.size() + kParitySlotCount);
  TaskWindow<std::vector<Buffer>> ranges(
      thread_pool, std::min(thread_pool.get_max_thread_count(), kMaxRangeTaskCount),
      [&](const std::vector<Buffer>& slots) -> Status {
        for (size_t index = 0; index < slots.size(); ++index)
          digests[index].add_bytes(slots[index]);
        for (size_t index = 0; index < kParitySlotCount; ++index)
          FIDELIS_TRY(writers[index].append_bytes(slots[chunks.size() + index]));
        return {};
      });
  for (uint64_t offset = 0; offset < size_bytes; offset += kRangeSizeBytes) {
    const ByteRange range{offset, std::min(kRangeSizeBytes, size_bytes - offset)};
    FIDELIS_TRY(ranges.submit_task(1, [&chunks, range] { return encode_range(chunks, range); }));
  }
  FIDELIS_TRY(ranges.consume_all());

  StripeWithParity stripe;
  for (size_t index = 0; index < chunks.size(); ++index) {
    if (digests[index].get_digest() != get_content(chunks[index].slot.primary()).digest)
      return make_slot_error("digest mismatch of", index);
    *stripe.record.add_slots() = chunks[index].slot;
  }
  for (size_t index = 0; index < kParitySlotCount; ++index) {
    proto::Slot& slot = *stripe.record.add_slots();
    slot.set_kind(proto::SLOT_KIND_PARITY);
    set_content({size_bytes, 0, digests[chunks.size() + index].get_digest()},
                *slot.mutable_primary());
    stripe.parity_chunks.push_back(
        FIDELIS_TRY(std::move(writers[index]).finish_bytes()).get_source());
  }
  return stripe;
}

}  // namespace fidelis
