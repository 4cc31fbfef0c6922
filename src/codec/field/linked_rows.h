#pragma once

#include "codec/field/plane_coder.h"

namespace fidelis::codec {

/// A symbol that may decode to anything.
constexpr int16_t kIgnoredSymbol = -1;

struct LinkedRowOptions {
  unsigned stream;
  /// How many of the preceding rows with several non-zero symbols the encoder compares a row with.
  /// A power of two, or 0.
  size_t search_row_count;
  /// Per row: 0 or 1, selecting one of two sets of contexts. May be null.
  const int32_t* row_kinds;
};

/// Codes a plane of small, mostly zero symbols. A row may be XORed with an earlier row first, which
/// captures linkage disequilibrium. Its context is the frequency class of what remains, and a row
/// with nothing left has no lanes at all. Encoding needs 0 in padding lanes and alters `symbols`.
void code_linked_rows(PlaneCoder& coder, uint32_t row_count, const LinkedRowOptions& options,
                      int16_t* symbols);

}  // namespace fidelis::codec
