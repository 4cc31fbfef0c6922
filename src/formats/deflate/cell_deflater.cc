#include "formats/deflate/cell_deflater.h"

#include <algorithm>
#include <array>
#include <bit>

#include "formats/deflate/huffman_code.h"

namespace fidelis::cell_deflate {
namespace {

/// One less than DEFLATE allows, so that four literals fit one write.
constexpr uint32_t kMaxCodewordBits = 14;
constexpr size_t kEndOfBlockSymbol = 256;
/// Bounds a block's code lengths and its end.
constexpr size_t kMaxBlockOverheadBytes = 320;

struct MatchSymbol {
  uint16_t symbol = 0;
  /// The extra bits are the lowest of the length minus 3, or of the distance minus 1.
  uint16_t extra_bit_count = 0;

  uint32_t get_extra_bits(uint32_t value) const { return value & ((1U << extra_bit_count) - 1); }
};

/// Each power of two has 2^`mantissa_bits` symbols.
constexpr MatchSymbol make_match_symbol(uint32_t value, uint32_t mantissa_bits) {
  const uint32_t bit_count = std::bit_width(value >> (mantissa_bits + 1));
  return {static_cast<uint16_t>((bit_count << mantissa_bits) + (value >> bit_count)),
          static_cast<uint16_t>(bit_count)};
}

constexpr auto kLengthSymbols = [] {
  std::array<MatchSymbol, kMaxMatchBytes + 1> symbols;
  for (uint32_t length = kMinMatchBytes; length < kMaxMatchBytes; ++length) {
    symbols[length] = make_match_symbol(length - kMinMatchBytes, 2);
    symbols[length].symbol += kEndOfBlockSymbol + 1;
  }
  symbols[kMaxMatchBytes] = {kLiteralSymbolCount - 1, 0};
  return symbols;
}();

MatchSymbol get_distance_symbol(uint32_t distance) {
  // The exponent and first mantissa bit of a float; x86-64-v2 has no fast leading-zero count.
  const uint32_t bits = std::bit_cast<uint32_t>(static_cast<float>(static_cast<int>(distance) - 1));
  const uint32_t symbol = distance <= 2 ? distance - 1 : (bits >> 22) - 254;
  return {static_cast<uint16_t>(symbol), static_cast<uint16_t>(std::max(symbol / 2, 1U) - 1)};
}

/// Calls `visit_literals` with each gap between `matches`, and `visit_match` with each of them.
template <typename LiteralVisitor, typename MatchVisitor>
[[gnu::always_inline]] inline void visit_tokens(ByteSpan input, size_t prefix_size_bytes,
                                                std::span<const Match> matches,
                                                LiteralVisitor visit_literals,
                                                MatchVisitor visit_match) {
  const uint8_t* cursor = input.data();
  for (const Match match : matches) {
    const uint8_t* const start = input.data() + prefix_size_bytes + match.offset;
    if (cursor != start) [[clang::always_inline]]
      visit_literals(cursor, start);
    visit_match(match);
    cursor = start + match.length;
  }
  [[clang::always_inline]] visit_literals(cursor, input.data() + input.size());
}

struct BlockCodes {
  std::array<Codeword, kLiteralSymbolCount> literals;
  std::array<Codeword, kDistanceSymbolCount> distances;
};

BlockCodes build_codes(ByteSpan input, size_t prefix_size_bytes, std::span<const Match> matches) {
  // With several tables, equal neighbors do not wait for each other's increment.
  std::array<std::array<uint32_t, kLiteralSymbolCount>, 4> counts{};
  std::array<uint32_t, kDistanceSymbolCount> distance_counts{};
  visit_tokens(
      input, prefix_size_bytes, matches,
      [&](const uint8_t* cursor, const uint8_t* end) {
        for (; end - cursor >= 4; cursor += 4) {
          for (size_t index = 0; index < 4; ++index) ++counts[index][cursor[index]];
        }
        for (; cursor != end; ++cursor) ++counts[end - cursor][*cursor];
      },
      [&](Match match) {
        ++counts[0][kLengthSymbols[match.length].symbol];
        ++distance_counts[get_distance_symbol(match.distance).symbol];
      });
  for (size_t symbol = 0; symbol < kEndOfBlockSymbol; ++symbol)
    counts[0][symbol] += counts[1][symbol] + counts[2][symbol] + counts[3][symbol];
  counts[0][kEndOfBlockSymbol] = 1;
  BlockCodes codes;
  build_huffman_code(counts[0], kMaxCodewordBits, codes.literals);
  build_huffman_code(distance_counts, kMaxCodewordBits, codes.distances);
  return codes;
}

/// Collects the bits of one BitWriter::write_bits().
struct BitString {
  uint64_t bits = 0;
  uint32_t bit_count = 0;

  void append_bits(uint64_t value, uint32_t count) {
    bits |= value << bit_count;
    bit_count += count;
  }
  void append_codeword(Codeword codeword) { append_bits(codeword.bits, codeword.bit_count); }
};

/// Takes `writer` by value, so that its stores cannot alias its state.
BitWriter write_tokens(ByteSpan input, size_t prefix_size_bytes, std::span<const Match> matches,
                       const BlockCodes& codes, BitWriter writer) {
  const auto write_literals = [&](const uint8_t* literals, size_t count) {
    BitString string;
    for (size_t index = 0; index < count; ++index)
      string.append_codeword(codes.literals[literals[index]]);
    writer.write_bits(string.bits, string.bit_count);
  };
  visit_tokens(
      input, prefix_size_bytes, matches,
      [&](const uint8_t* cursor, const uint8_t* end) {
        for (; end - cursor >= 4; cursor += 4) write_literals(cursor, 4);
        write_literals(cursor, (end - cursor) & 3);
      },
      [&](Match match) {
        const MatchSymbol length = kLengthSymbols[match.length];
        const MatchSymbol distance = get_distance_symbol(match.distance);
        BitString string;
        string.append_codeword(codes.literals[length.symbol]);
        string.append_bits(length.get_extra_bits(match.length - kMinMatchBytes),
                           length.extra_bit_count);
        string.append_codeword(codes.distances[distance.symbol]);
        string.append_bits(distance.get_extra_bits(match.distance - 1), distance.extra_bit_count);
        writer.write_bits(string.bits, string.bit_count);
      });
  const Codeword end_of_block = codes.literals[kEndOfBlockSymbol];
  writer.write_bits(end_of_block.bits, end_of_block.bit_count);
  return writer;
}

}  // namespace

ByteSpan CellDeflater::deflate_sections(const uint8_t* input, std::span<const Section> sections) {
  constexpr uint32_t kStoredType = 0;
  constexpr uint32_t kDynamicType = 2;
  // No token takes more than kMaxCodewordBits per input byte.
  const size_t max_size_bytes = (2 * kMaxInputBytes) + (sections.size() * kMaxBlockOverheadBytes);
  if (output_.size() < max_size_bytes) output_.resize(max_size_bytes);
  BitWriter writer(output_.data());
  for (const Section& section : sections) {
    const ByteSpan bytes(input, section.size_bytes);
    input += bytes.size();
    writer.write_bits(&section == &sections.back() ? 1 : 0, 1);
    writer.write_bits(section.cell_size == 0 ? kStoredType : kDynamicType, 2);
    if (section.cell_size == 0) {
      writer.align_to_byte();
      writer.write_bits(bytes.size() | ((bytes.size() ^ 0xffff) << 16), 32);
      writer.write_aligned_bytes(bytes);
      continue;
    }
    const std::span matches(matches_.data(),
                            find_cell_matches(bytes.subspan(section.prefix_size_bytes),
                                              section.cell_size, matches_.data()));
    const BlockCodes codes = build_codes(bytes, section.prefix_size_bytes, matches);
    write_code_lengths(codes.literals, codes.distances, writer);
    writer = write_tokens(bytes, section.prefix_size_bytes, matches, codes, writer);
  }
  return {output_.data(), writer.align_to_byte()};
}

}  // namespace fidelis::cell_deflate
