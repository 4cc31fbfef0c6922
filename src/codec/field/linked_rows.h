#pragma once

#include "codec/field/plane_coder.h"
#include "codec/field/row_linker.h"

namespace fidelis::codec {

/// Codes a matrix of mostly zero bits. A row may first be XORed with an earlier row, which captures
/// linkage disequilibrium, and be inverted. Rows in which about as many bits then remain are coded
/// together. Encoding changes the bits that `options.ignored` marks; decoding needs rows of zeros.
void code_linked_rows(PlaneCoder& coder, const LinkOptions& options, const BitMatrix& matrix);

}  // namespace fidelis::codec
