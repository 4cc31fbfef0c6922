#include "executor/parity_decode.h"

#include <algorithm>

#include "executor/page_request.h"

namespace fidelis {
namespace {

/// Returns the stored bytes of `range`. The rest of it is the chunk's zero padding.
ByteSpan get_source_bytes(const proto::Stripe& stripe, const ParitySource& source,
                          ByteRange range) {
  const uint64_t size_bytes = get_chunk(stripe, source.slot_index, false).size_bytes();
  if (range.offset >= size_bytes) return {};
  range.size = std::min(range.size, size_bytes - range.offset);
  const uint8_t* bytes = source.fragments.find_range(range);
  FIDELIS_CHECK(bytes != nullptr);
  return {bytes, range.size};
}

bool equals_padded(ByteSpan computed, ByteSpan stored) {
  return std::ranges::equal(computed.first(stored.size()), stored) &&
         std::ranges::all_of(computed.subspan(stored.size()),
                             [](uint8_t byte) { return byte == 0; });
}

}  // namespace

std::vector<ByteRange> clip_ranges(std::span<const ByteRange> ranges, uint64_t size_bytes) {
  std::vector<ByteRange> clipped;
  for (const ByteRange& range : ranges) {
    if (range.offset >= size_bytes) break;
    clipped.push_back({range.offset, std::min(range.size, size_bytes - range.offset)});
  }
  return clipped;
}

Result<ChunkFragments> decode_parity_ranges(const proto::Stripe& stripe, uint32_t target_slot,
                                            std::span<const ByteRange> ranges,
                                            std::span<const ParitySource> sources) {
  const uint32_t data_slot_count = get_data_slot_count(stripe);
  FIDELIS_CHECK(sources.size() >= data_slot_count);
  const auto inputs = sources.first(data_slot_count);
  const ParitySource* check = sources.size() > data_slot_count ? &sources.back() : nullptr;
  std::vector<uint32_t> source_slots;
  for (const ParitySource& source : inputs) source_slots.push_back(source.slot_index);
  std::vector<uint32_t> target_slots = {target_slot};
  if (check != nullptr) target_slots.push_back(check->slot_index);

  // The ranges are decoded as their concatenation, so that the matrix is inverted once.
  const size_t size_bytes = sum_range_sizes(ranges);
  auto decoder = FIDELIS_TRY(
      SlotDecoder::create_decoder(data_slot_count, source_slots, target_slots, size_bytes));
  ChunkFragments fragments;
  size_t offset = 0;
  for (const ByteRange& range : ranges) {
    for (const ParitySource& source : inputs) {
      decoder.add_source(source.slot_index, get_source_bytes(stripe, source, range), offset);
    }
    if (check != nullptr &&
        !equals_padded(decoder.get_targets()[1].get_span().subspan(offset, range.size),
                       get_source_bytes(stripe, *check, range))) {
      return make_error(ErrorCode::kCorruption,
                        "the parity disagrees with the data: stripe_index={} offset={} size={}",
                        stripe.stripe_index(), range.offset, range.size);
    }
    fragments.add_fragment(range.offset, decoder.get_targets()[0].get_slice(offset, range.size));
    offset += range.size;
  }
  return fragments;
}

}  // namespace fidelis
