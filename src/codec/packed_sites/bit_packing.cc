#include "codec/packed_sites/bit_packing.h"

#include <algorithm>
#include <array>

#include "base/byte_io.h"
#include "codec/simd/dispatch.h"

namespace fidelis::packed_sites {
namespace {

constexpr size_t kLaneCount = 8;
constexpr uint32_t kWordBits = 32;
constexpr size_t kBlockValueCount = kLaneCount * kWordBits;
using Lanes [[gnu::vector_size(kLaneCount * sizeof(uint32_t))]] = uint32_t;

uint32_t make_mask(uint32_t width_bits) { return (uint64_t{1} << width_bits) - 1; }

void pack_blocks(const uint32_t* values, size_t block_count, uint32_t width_bits, uint8_t* packed) {
  codec::run_vectorized([=, mask = make_mask(width_bits)]() mutable {
    Lanes word{};
    uint32_t shift = 0;
    for (size_t row = 0; row < block_count * kWordBits; ++row) {
      Lanes lanes;
      std::memcpy(&lanes, values + (row * kLaneCount), sizeof(Lanes));
      lanes &= mask;
      word |= lanes << shift;
      if (shift + width_bits >= kWordBits) {
        std::memcpy(packed, &word, sizeof(Lanes));
        packed += sizeof(Lanes);
        word = (lanes >> 1) >> (kWordBits - 1 - shift);
      }
      shift = (shift + width_bits) % kWordBits;
    }
  });
}

template <uint32_t kWidthBits>
void unpack_blocks(const uint8_t* packed, size_t block_count, uint32_t addend, uint32_t* values) {
  codec::run_vectorized([=]() mutable {
    for (size_t block = 0; block < block_count; ++block) {
#pragma unroll
      for (uint32_t row = 0; row < kWordBits; ++row) {
        const uint8_t* const word = packed + (row * kWidthBits / kWordBits * sizeof(Lanes));
        const uint32_t shift = row * kWidthBits % kWordBits;
        Lanes lanes;
        std::memcpy(&lanes, word, sizeof(Lanes));
        lanes >>= shift;
        if (shift + kWidthBits > kWordBits) {
          Lanes high_bits;
          std::memcpy(&high_bits, word + sizeof(Lanes), sizeof(Lanes));
          lanes |= high_bits << (kWordBits - shift);
        }
        lanes = (lanes & make_mask(kWidthBits)) + addend;
        std::memcpy(values + (row * kLaneCount), &lanes, sizeof(Lanes));
      }
      packed += kWidthBits * sizeof(Lanes);
      values += kBlockValueCount;
    }
  });
}

/// By the width minus 1.
constexpr auto kBlockUnpackers =
    []<uint32_t... kIndexes>(std::integer_sequence<uint32_t, kIndexes...>) {
      return std::array{&unpack_blocks<kIndexes + 1>...};
    }(std::make_integer_sequence<uint32_t, kWordBits>());

}  // namespace

void append_packed_bits(Bytes& output, std::span<const uint32_t> values, uint32_t width_bits) {
  if (width_bits == 0) return;
  const size_t start = output.size();
  const size_t end = start + get_packed_size(values.size(), width_bits);
  output.resize(end + sizeof(uint64_t));
  const size_t block_count = values.size() / kBlockValueCount;
  if (block_count > 0) pack_blocks(values.data(), block_count, width_bits, &output[start]);
  uint8_t* packed = &output[start + get_packed_size(block_count * kBlockValueCount, width_bits)];
  const uint32_t mask = make_mask(width_bits);
  uint64_t word = 0;
  uint32_t bit_count = 0;
  for (const uint32_t value : values.subspan(block_count * kBlockValueCount)) {
    word |= uint64_t{value & mask} << bit_count;
    bit_count += width_bits;
    store_unaligned(packed, word);
    packed += bit_count / 8;
    word >>= bit_count & ~7U;
    bit_count %= 8;
  }
  output.resize(end);
}

void unpack_bits(ByteSpan packed, uint32_t width_bits, uint32_t addend,
                 std::span<uint32_t> values) {
  if (width_bits == 0) {
    return codec::run_vectorized([=] { std::fill_n(values.data(), values.size(), addend); });
  }
  const size_t block_count = values.size() / kBlockValueCount;
  if (block_count > 0) {
    kBlockUnpackers[width_bits - 1](packed.data(), block_count, addend, values.data());
  }
  const ByteSpan rest = packed.subspan(block_count * width_bits * sizeof(Lanes));
  if (rest.empty()) return;
  // A padded copy, because each value is read by a load of 8 bytes.
  std::array<uint8_t, (kBlockValueCount * sizeof(uint32_t)) + sizeof(uint64_t)> padded;
  store_unaligned(std::ranges::copy(rest, padded.data()).out, uint64_t{0});
  codec::run_vectorized([=, bytes = padded.data(), mask = make_mask(width_bits)] {
    size_t bit_index = 0;
#pragma clang loop vectorize(disable)
    for (uint32_t& value : values.subspan(block_count * kBlockValueCount)) {
      const auto word = load_unaligned<uint64_t>(bytes + (bit_index / 8));
      value = ((word >> (bit_index % 8)) & mask) + addend;
      bit_index += width_bits;
    }
  });
}

}  // namespace fidelis::packed_sites
