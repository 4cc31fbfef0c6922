#include "reed_solomon/reed_solomon.h"

#include <bit>

#include "tests/unit/storage/test_support.h"

namespace fidelis {
namespace {

Bytes get_padded_range(const Bytes& payload, ByteRange range) {
  Bytes padded = payload;
  padded.resize(range.get_end());
  return {padded.begin() + static_cast<ptrdiff_t>(range.offset), padded.end()};
}

/// Bit i of `lost_mask` is set when slot i is lost.
void check_decoding(const TestStripe& stripe, uint32_t lost_mask, ByteRange range) {
  std::vector<uint32_t> sources;
  std::vector<uint32_t> targets;
  for (uint32_t slot = 0; slot < get_slot_count(stripe.record); ++slot) {
    ((lost_mask >> slot & 1) != 0 ? targets : sources).push_back(slot);
  }
  std::ranges::reverse(sources);
  SlotDecoder decoder =
      SlotDecoder::create_decoder(get_data_slot_count(stripe.record), sources, targets, range.size)
          .take_value();
  for (const uint32_t slot : sources) {
    const ByteSpan payload = stripe.payloads[slot];
    decoder.add_source(slot, payload.subspan(std::min<size_t>(range.offset, payload.size())));
  }
  for (size_t index = 0; index < targets.size(); ++index) {
    ASSERT_EQ(copy_bytes(decoder.get_targets()[index]),
              get_padded_range(stripe.payloads[targets[index]], range))
        << "lost_mask=" << lost_mask;
  }
}

TEST(ReedSolomon, EveryPatternOfThreeLostChunksDecodes) {
  std::vector<size_t> sizes;
  for (uint32_t data_slot_count = 1; data_slot_count <= kMaxDataSlotCount; ++data_slot_count) {
    sizes.push_back(300 - 17 * (data_slot_count - 1));
    const TestStripe stripe = make_test_stripe(sizes);
    for (uint32_t mask = 0; mask < 1U << get_slot_count(stripe.record); ++mask) {
      if (std::popcount(mask) == kParitySlotCount) check_decoding(stripe, mask, {0, 300});
    }
  }
}

TEST(ReedSolomon, AnyByteRangeDecodesByItself) {
  const TestStripe stripe = make_test_stripe({200'001, 70'000, 5, 131'072});
  for (const ByteRange range : {ByteRange{0, 200'001}, {3, 1}, {65'535, 66'001}, {199'990, 11}}) {
    check_decoding(stripe, 0b0001011, range);
  }
}

TEST(ReedSolomon, ParityBytesAreFixedByTheFormat) {
  const Bytes first = {1, 0, 0x53};
  const Bytes second = {0, 1};
  const std::vector<Buffer> parity = encode_parity(std::vector<ByteSpan>{first, second});
  // Row i, column j of the matrix is 1 / ((k + i) xor j) in GF(2^8) with the polynomial 0x11d.
  EXPECT_EQ(copy_bytes(parity[0]), (Bytes{0x8e, 0xf4, 0xa7}));
  EXPECT_EQ(copy_bytes(parity[1]), (Bytes{0xf4, 0x8e, 0x31}));
  EXPECT_EQ(copy_bytes(parity[2]), (Bytes{0x47, 0xa7, 0xdd}));
}

TEST(ReedSolomon, InvalidSourcesAreRefused) {
  const std::vector<uint32_t> targets = {0};
  for (const std::vector<uint32_t>& sources : {std::vector<uint32_t>{1, 1}, {1}, {1, 5}}) {
    EXPECT_TRUE(
        SlotDecoder::create_decoder(2, sources, targets, 10).has_code(ErrorCode::kInvalidArgument));
  }
}

}  // namespace
}  // namespace fidelis
