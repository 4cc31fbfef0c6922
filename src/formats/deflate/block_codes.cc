#include "formats/deflate/block_codes.h"

#include <algorithm>

#include "formats/deflate/match_symbols.h"

namespace fidelis::cell_deflate {
namespace {

struct SymbolCounts {
  /// With several tables, equal neighbors do not wait for each other's increment.
  std::array<std::array<uint32_t, kLiteralSymbolCount>, 4> literals{};
  std::array<uint32_t, kDistanceSymbolCount> distances{};

  void add_tokens(TokenRange tokens) {
    visit_tokens(
        tokens,
        [this](const uint8_t* cursor, const uint8_t* end) {
          for (; end - cursor >= 4; cursor += 4) {
            for (size_t index = 0; index < 4; ++index) ++literals[index][cursor[index]];
          }
          for (; cursor != end; ++cursor) ++literals[end - cursor][*cursor];
        },
        [this](Match match) {
          ++literals[0][kLengthSymbols[match.length].symbol];
          ++distances[get_distance_symbol(match.distance).symbol];
        });
  }

  /// Adds one of every `step` slices of `tokens`.
  void add_sample(TokenRange tokens, size_t step) {
    constexpr size_t kSliceBytes = 192;
    const size_t size_bytes = tokens.end - tokens.cells;
    auto first = tokens.matches.begin();
    for (size_t offset = 0; offset < size_bytes; offset += step * kSliceBytes) {
      const auto get_end = [](Match match) { return size_t{match.offset} + match.length; };
      first = std::ranges::upper_bound(first, tokens.matches.end(), offset, {}, get_end);
      const size_t end_offset = std::min(offset + kSliceBytes, size_bytes);
      const auto last = std::find_if(first, tokens.matches.end(),
                                     [=](Match match) { return match.offset >= end_offset; });
      const size_t start = first == last ? offset : std::min<size_t>(offset, first->offset);
      add_tokens({tokens.cells + start, tokens.cells + end_offset, {first, last}, tokens.cells});
    }
  }
};

}  // namespace

BlockCodes build_codes(TokenRange tokens) {
  // Counting all tokens would take nearly as long as writing them.
  constexpr size_t kSampledTokenCount = 2048;
  size_t token_count = tokens.end - tokens.start;
  for (const Match match : tokens.matches) token_count -= match.length - 1;
  const size_t step = token_count / kSampledTokenCount;
  SymbolCounts counts;
  step > 1 ? counts.add_sample(tokens, step) : counts.add_tokens(tokens);
  auto& [literals, second, third, fourth] = counts.literals;
  for (size_t symbol = 0; symbol < kEndOfBlockSymbol; ++symbol)
    literals[symbol] += second[symbol] + third[symbol] + fourth[symbol];
  if (step > 1) {
    // A symbol that the sample lacks may occur too.
    // That is unlikely in text, whose sample has few symbols.
    constexpr ptrdiff_t kMinUnusedTextSymbolCount = 224;
    const uint32_t weight = std::ranges::count(literals, 0) >= kMinUnusedTextSymbolCount ? 8 : 2;
    for (uint32_t& count : literals) count = std::max(weight * count, 1U);
    for (uint32_t& count : counts.distances) count = std::max(2 * count, 1U);
  }
  literals[kEndOfBlockSymbol] = 1;
  BlockCodes codes;
  build_huffman_code(literals, kMaxCodewordBits, codes.literals);
  build_huffman_code(counts.distances, kMaxCodewordBits, codes.distances);
  return codes;
}

}  // namespace fidelis::cell_deflate
