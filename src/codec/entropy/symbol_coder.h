#pragma once

#include "codec/entropy/symbol_model.h"

/// Both functions may access 128 elements past the end of `contexts` and `symbols`. A context is
/// below kContextCount or is kSkippedContext. Symbols are unsigned numbers stored as int16_t.
namespace fidelis::codec {

enum class SymbolUse : uint8_t {
  kStore,
  /// The output holds predictions, which add_prediction() replaces with values.
  kAddPrediction,
};

void encode_symbols(const SymbolModel& model, const uint8_t* contexts, const int16_t* symbols,
                    size_t count, BitWriter& writer);

/// Corrupt bits give arbitrary symbols, and may set `reader`'s failure flag.
void decode_symbols(const SymbolModel& model, const uint8_t* contexts, size_t count,
                    BitReader& reader, SymbolUse use, int16_t* symbols);

}  // namespace fidelis::codec
