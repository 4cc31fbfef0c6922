#include "formats/deflate/token_writer.h"

#include <utility>

#include "codec/simd/dispatch.h"
#include "formats/deflate/literal_writer.h"
#include "formats/deflate/match_symbols.h"

namespace fidelis::cell_deflate {
namespace {

/// This many literals nearly always fit one write, and half as many always do.
constexpr size_t kLiteralsPerWrite = 8;
constexpr ptrdiff_t kMinGroupedLiteralCount = LiteralWriter::kGroupLiteralCount;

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

/// Holds the BitWriter by value, so that its stores cannot alias its state.
class TokenWriter {
 public:
  TokenWriter(const BlockCodes& codes, const LiteralWriter& literal_writer, BitWriter writer)
      : codes_(codes), literal_writer_(literal_writer), writer_(writer) {}

  [[gnu::always_inline]] void write_any_tokens(TokenRange tokens) {
    visit_tokens(
        tokens, [this](const uint8_t* start, const uint8_t* end) { write_literals(start, end); },
        [this](Match match) { write_string(encode_match(match)); });
  }

  /// Writes tokens up to the last match, and returns the others. Each gap between the matches has
  /// whole cells, so that a cell takes only one unpredictable branch.
  template <size_t kCellSize>
  [[gnu::always_inline]] TokenRange write_cell_tokens(const TokenRange tokens) {
    write_literals(tokens.start, tokens.cells);
    const uint8_t* cursor = tokens.cells;
    for (const Match match : tokens.matches) {
      const uint8_t* const start = tokens.cells + match.offset;
      // Before the branch, so that it is ready when that is mispredicted.
      const BitString string = encode_match(match);
      if (start - cursor >= kMinGroupedLiteralCount) [[unlikely]]
        write_literals(std::exchange(cursor, start), start);
#pragma clang loop unroll(disable)
      for (; cursor != start; cursor += kCellSize) write_literals<kCellSize>(cursor);
      write_string(string);
      cursor += match.length;
    }
    return {cursor, tokens.end, {}, tokens.cells};
  }

  /// As write_cell_tokens(), for gaps of a few literals, whose number is unpredictable.
  [[gnu::always_inline]] TokenRange write_text_tokens(const TokenRange tokens) {
    constexpr ptrdiff_t kCount = kLiteralsPerWrite / 2;
    const uint8_t* cursor = tokens.start;
    for (const Match match : tokens.matches) {
      const uint8_t* const start = tokens.cells + match.offset;
      const BitString match_string = encode_match(match);
      if (start - cursor >= kMinGroupedLiteralCount) [[unlikely]]
        write_literals(std::exchange(cursor, start), start);
#pragma clang loop unroll(disable)
      for (; start - cursor > kCount; cursor += kCount)
        write_string(encode_literals<kCount>(cursor));
      BitString string;
      uint64_t prefix_bit_counts = 0;
#pragma unroll
      for (ptrdiff_t index = 0; index < kCount; ++index) {
        string.append_codeword(codes_.literals[cursor[index]]);
        prefix_bit_counts |= uint64_t{string.bit_count} << (8 * (index + 1));
      }
      const auto bit_count = static_cast<uint8_t>(prefix_bit_counts >> (8 * (start - cursor)));
      writer_.write_bits(string.bits & ((uint64_t{1} << bit_count) - 1), bit_count);
      write_string(match_string);
      cursor = start + match.length;
    }
    return {cursor, tokens.end, {}, tokens.cells};
  }

  [[gnu::always_inline]] BitWriter finish_block() {
    const Codeword end_of_block = codes_.literals[kEndOfBlockSymbol];
    writer_.write_bits(end_of_block.bits, end_of_block.bit_count);
    return writer_;
  }

 private:
  template <size_t kCount>
  [[gnu::always_inline]] BitString encode_literals(const uint8_t* literals) const {
    BitString string;
#pragma unroll
    for (size_t index = 0; index < kCount; ++index)
      string.append_codeword(codes_.literals[literals[index]]);
    return string;
  }

  [[gnu::always_inline]] BitString encode_match(Match match) const {
    const MatchSymbol length = kLengthSymbols[match.length];
    const MatchSymbol distance = get_distance_symbol(match.distance);
    BitString string;
    string.append_codeword(codes_.literals[length.symbol]);
    string.append_bits(length.get_extra_bits(match.length - kMinMatchBytes),
                       length.extra_bit_count);
    string.append_codeword(codes_.distances[distance.symbol]);
    string.append_bits(distance.get_extra_bits(match.distance - 1), distance.extra_bit_count);
    return string;
  }

  [[gnu::always_inline]] void write_string(BitString string) {
    writer_.write_bits(string.bits, string.bit_count);
  }

  template <size_t kCount>
  [[gnu::always_inline]] void write_literals(const uint8_t* literals) {
    constexpr size_t kFirstCount = kCount / 2;
    const BitString first = encode_literals<kFirstCount>(literals);
    const BitString second = encode_literals<kCount - kFirstCount>(literals + kFirstCount);
    const uint32_t bit_count = first.bit_count + second.bit_count;
    if (bit_count <= BitWriter::kMaxBitCount) [[likely]]
      return writer_.write_bits(first.bits | (second.bits << first.bit_count), bit_count);
    write_string(first);
    write_string(second);
  }

  [[gnu::always_inline]] void write_literals(const uint8_t* cursor, const uint8_t* end) {
    if (end - cursor >= kMinGroupedLiteralCount) {
      // A copy, so that the address of `writer_` does not escape.
      BitWriter writer = writer_;
      cursor += literal_writer_.write_groups({cursor, end}, writer);
      writer_ = writer;
    }
    for (; end - cursor >= ptrdiff_t{kLiteralsPerWrite}; cursor += kLiteralsPerWrite)
      write_literals<kLiteralsPerWrite>(cursor);
#pragma clang loop unroll(disable)
    for (; cursor != end; ++cursor) write_string(encode_literals<1>(cursor));
  }

  const BlockCodes& codes_;
  const LiteralWriter& literal_writer_;
  BitWriter writer_;
};

}  // namespace

void write_tokens(TokenRange tokens, size_t cell_size, const BlockCodes& codes, BitWriter& writer) {
  const LiteralWriter literal_writer(codes);
  // The gain is that of BMI2's shifts.
  writer = codec::run_vectorized([&codes, &literal_writer, tokens, cell_size, writer] {
    TokenWriter token_writer(codes, literal_writer, writer);
    TokenRange remaining = tokens;
    // PL of 8 and of 16 bits, and DS.
    if (cell_size == 3) remaining = token_writer.write_cell_tokens<3>(tokens);
    if (cell_size == 6) remaining = token_writer.write_cell_tokens<6>(tokens);
    if (cell_size == 4) remaining = token_writer.write_cell_tokens<4>(tokens);
    if (cell_size == kTextCellSize) remaining = token_writer.write_text_tokens(tokens);
    token_writer.write_any_tokens(remaining);
    return token_writer.finish_block();
  });
}

}  // namespace fidelis::cell_deflate
