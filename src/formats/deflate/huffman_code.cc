#include "formats/deflate/huffman_code.h"

#include <algorithm>
#include <array>
#include <numeric>

namespace fidelis::cell_deflate {
namespace {

/// A leaf is a symbol's count, shifted left by this, and the symbol.
constexpr uint32_t kSymbolBits = 9;
constexpr uint32_t kSymbolMask = (1U << kSymbolBits) - 1;

/// A radix sort by count; comparisons of counts are unpredictable.
void sort_leaves(std::span<uint32_t> leaves, uint32_t max_count) {
  constexpr uint32_t kDigitBits = 6;
  constexpr uint32_t kDigitMask = (1U << kDigitBits) - 1;
  std::array<uint32_t, kLiteralSymbolCount> sorted;
  for (uint32_t shift = kSymbolBits; max_count != 0;
       shift += kDigitBits, max_count >>= kDigitBits) {
    std::array<uint32_t, kDigitMask + 1> offsets{};
    for (const uint32_t leaf : leaves) ++offsets[(leaf >> shift) & kDigitMask];
    std::exclusive_scan(offsets.begin(), offsets.end(), offsets.begin(), 0U);
    for (const uint32_t leaf : leaves) sorted[offsets[(leaf >> shift) & kDigitMask]++] = leaf;
    std::copy_n(sorted.begin(), leaves.size(), leaves.begin());
  }
}

/// Sets the bit counts of the ascending `leaves`, whose counts are divided by 2^`count_shift`.
/// Returns the largest.
uint32_t assign_bit_counts(std::span<const uint32_t> leaves, uint32_t count_shift,
                           std::span<Codeword> codewords) {
  // The leaves, then the internal nodes in the order of their creation; both ascend by weight.
  std::array<uint32_t, 2 * kLiteralSymbolCount> weights;
  std::array<uint16_t, 2 * kLiteralSymbolCount> parents;
  const size_t leaf_count = leaves.size();
  for (size_t index = 0; index < leaf_count; ++index)
    weights[index] = std::max(1U, leaves[index] >> kSymbolBits >> count_shift);
  const size_t root = (2 * leaf_count) - 2;
  for (size_t node = leaf_count, leaf = 0, internal = leaf_count; node <= root; ++node) {
    uint32_t weight = 0;
    for (int child_index = 0; child_index < 2; ++child_index) {
      const bool takes_leaf =
          leaf < leaf_count && (internal == node || weights[leaf] <= weights[internal]);
      const size_t child = takes_leaf ? leaf++ : internal++;
      weight += weights[child];
      parents[child] = node;
    }
    weights[node] = weight;
  }
  auto& depths = weights;
  depths[root] = 0;
  for (size_t node = root; node-- > 0;) depths[node] = depths[parents[node]] + 1;
  for (size_t index = 0; index < leaf_count; ++index)
    codewords[leaves[index] & kSymbolMask].bit_count = depths[index];
  return *std::max_element(depths.begin(), depths.begin() + leaf_count);
}

void assign_canonical_bits(std::span<Codeword> codewords) {
  std::array<uint32_t, 17> next_values{};
  for (const Codeword codeword : codewords) {
    if (codeword.bit_count != 0) ++next_values[codeword.bit_count + 1];
  }
  for (size_t bit_count = 1; bit_count < next_values.size(); ++bit_count)
    next_values[bit_count] = 2 * (next_values[bit_count] + next_values[bit_count - 1]);
  for (auto& [bits, bit_count] : codewords) {
    if (bit_count != 0) bits = __builtin_bitreverse16(next_values[bit_count]++) >> (16 - bit_count);
  }
}

size_t count_used_symbols(std::span<const Codeword> codewords) {
  size_t count = codewords.size();
  while (codewords[count - 1].bit_count == 0) --count;
  return count;
}

struct LengthToken {
  uint8_t symbol;
  uint8_t extra_bits;
  uint8_t extra_bit_count;
};

/// Run-length encodes `lengths`, and returns the end of the tokens.
LengthToken* encode_length_runs(std::span<const uint8_t> lengths, LengthToken* tokens) {
  for (size_t index = 0; index < lengths.size();) {
    const uint8_t length = lengths[index];
    const size_t max_count = std::min<size_t>(length == 0 ? 138 : 6, lengths.size() - index);
    uint8_t count = 1;
    while (count < max_count && lengths[index + count] == length) ++count;
    if (count < 3 || (length != 0 && (index == 0 || lengths[index - 1] != length))) {
      count = 1;
      *tokens++ = {length, 0, 0};
    } else if (length != 0) {
      *tokens++ = {16, static_cast<uint8_t>(count - 3), 2};
    } else if (count < 11) {
      *tokens++ = {17, static_cast<uint8_t>(count - 3), 3};
    } else {
      *tokens++ = {18, static_cast<uint8_t>(count - 11), 7};
    }
    index += count;
  }
  return tokens;
}

}  // namespace

void build_huffman_code(std::span<const uint32_t> counts, uint32_t max_bit_count,
                        std::span<Codeword> codewords) {
  std::array<uint32_t, kLiteralSymbolCount> leaves;
  size_t leaf_count = 0;
  uint32_t max_count = 0;
  for (uint32_t symbol = 0; symbol < counts.size(); ++symbol) {
    leaves[leaf_count] = (counts[symbol] << kSymbolBits) | symbol;
    leaf_count += counts[symbol] != 0 ? 1 : 0;
    max_count = std::max(max_count, counts[symbol]);
  }
  // A complete code has at least two codewords.
  for (uint32_t symbol = 0; leaf_count < 2; ++symbol) {
    if (counts[symbol] == 0) leaves[leaf_count++] = symbol;
  }
  const std::span used_leaves(leaves.data(), leaf_count);
  sort_leaves(used_leaves, max_count);
  std::ranges::fill(codewords, Codeword{});
  uint32_t count_shift = 0;
  while (assign_bit_counts(used_leaves, count_shift, codewords) > max_bit_count) ++count_shift;
  assign_canonical_bits(codewords);
}

void write_code_lengths(std::span<const Codeword> literals, std::span<const Codeword> distances,
                        BitWriter& writer) {
  static constexpr std::array<uint8_t, 19> kSymbolOrder = {16, 17, 18, 0, 8,  7, 9,  6, 10, 5,
                                                           11, 4,  12, 3, 13, 2, 14, 1, 15};
  literals = literals.first(count_used_symbols(literals));
  distances = distances.first(count_used_symbols(distances));
  std::array<uint8_t, kLiteralSymbolCount + kDistanceSymbolCount> lengths;
  uint8_t* end = std::ranges::transform(literals, lengths.data(), &Codeword::bit_count).out;
  end = std::ranges::transform(distances, end, &Codeword::bit_count).out;
  std::array<LengthToken, lengths.size()> storage;
  const std::span tokens(storage.data(), encode_length_runs({lengths.data(), end}, storage.data()));
  std::array<uint32_t, kSymbolOrder.size()> counts{};
  for (const LengthToken token : tokens) ++counts[token.symbol];
  std::array<Codeword, kSymbolOrder.size()> codewords;
  build_huffman_code(counts, 7, codewords);

  writer.write_bits(literals.size() - 257, 5);
  writer.write_bits(distances.size() - 1, 5);
  writer.write_bits(kSymbolOrder.size() - 4, 4);
  for (const uint8_t symbol : kSymbolOrder) writer.write_bits(codewords[symbol].bit_count, 3);
  for (const LengthToken token : tokens) {
    const auto [bits, bit_count] = codewords[token.symbol];
    writer.write_bits(bits | (token.extra_bits << bit_count), bit_count + token.extra_bit_count);
  }
}

}  // namespace fidelis::cell_deflate
