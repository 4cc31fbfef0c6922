#pragma once

#include "codec/field/call_planes.h"
#include "codec/field/field_encoding.h"
#include "codec/field/plane_coder.h"

namespace fidelis::codec {

/// Everything that the coder of one numeric field works with, in a block or in a strip of one.
struct FieldContext {
  /// Codes symbols in the rows that value plane `index` has.
  void code_symbols(unsigned stream, size_t index, uint8_t* contexts, int16_t* symbols,
                    SymbolUse use = SymbolUse::kStore) const {
    coder.code_symbols({stream, field.row_counts[index], contexts, symbols, use,
                        field.get_block().row_counts[index]});
  }

  PlaneCoder& coder;
  const Grid& grid;
  const CallPlanes& calls;
  /// The field that find_source_field() chose, or null.
  const FieldPlanes* source;
  FieldPlanes& field;
  /// Null when decoding.
  FieldEncoding* encoding;
};

}  // namespace fidelis::codec
