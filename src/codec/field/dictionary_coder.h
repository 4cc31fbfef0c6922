#pragma once

#include "codec/field/plane_coder.h"
#include "codec/field/row_dictionary.h"

namespace fidelis::codec {

/// Codes the result of build_dictionaries() for `row_count` rows as site columns. Decoded entries
/// point into `storage`, and may be longer than a cell.
void code_dictionaries(PlaneCoder& coder, size_t row_count, std::vector<Dictionary>& dictionaries,
                       Bytes& storage);

}  // namespace fidelis::codec
