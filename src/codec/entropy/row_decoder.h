#pragma once

#include <span>

#include "codec/entropy/symbol_model.h"
#include "codec/simd/plane.h"

namespace fidelis::codec {

/// The rows of a plane that have symbols, each with one context for all its samples.
struct CodedRows {
  /// Ascending.
  std::span<const uint32_t> rows;
  /// One per element of `rows`, modulo kContextCount.
  const int32_t* contexts;
};

/// Reads what decode_symbols() reads for the lanes of `coded`, in time proportional to the non-zero
/// symbols. Writes those to their rows of `symbols`, which must hold zeros. `model` has no XOR
/// masks.
void decode_sparse_rows(const SymbolModel& model, const Grid& grid, const CodedRows& coded,
                        BitReader& reader, int16_t* symbols);

}  // namespace fidelis::codec
