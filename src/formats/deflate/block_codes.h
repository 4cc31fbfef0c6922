#pragma once

#include <array>
#include <span>

#include "formats/deflate/cell_matcher.h"
#include "formats/deflate/huffman_code.h"

namespace fidelis::cell_deflate {

/// One less than DEFLATE allows, so that four literals fit one write.
inline constexpr uint32_t kMaxCodewordBits = 14;

/// The tokens of bytes [`start`, `end`) of a section.
struct TokenRange {
  const uint8_t* start;
  const uint8_t* end;
  /// Their offsets are from `cells`.
  std::span<const Match> matches;
  const uint8_t* cells;
};

/// Calls `visit_literals` with each gap between the matches, and `visit_match` with each of them.
template <typename LiteralVisitor, typename MatchVisitor>
[[gnu::always_inline]] inline void visit_tokens(const TokenRange tokens,
                                                LiteralVisitor visit_literals,
                                                MatchVisitor visit_match) {
  const uint8_t* cursor = tokens.start;
  for (const Match match : tokens.matches) {
    const uint8_t* const start = tokens.cells + match.offset;
    if (cursor != start) [[clang::always_inline]]
      visit_literals(cursor, start);
    [[clang::always_inline]] visit_match(match);
    cursor = start + match.length;
  }
  if (cursor < tokens.end) [[clang::always_inline]]
    visit_literals(cursor, tokens.end);
}

struct BlockCodes {
  std::array<Codeword, kLiteralSymbolCount> literals;
  std::array<Codeword, kDistanceSymbolCount> distances;
};

/// Returns codes in which each of `tokens`, and the end of a block, has a codeword.
BlockCodes build_codes(TokenRange tokens);

}  // namespace fidelis::cell_deflate
