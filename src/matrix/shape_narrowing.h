#pragma once

#include "matrix/row_block.h"

namespace fidelis {

/// Gives each field of each record the shortest vector length and integer type that hold its
/// selected cells. A stored shape is the largest over all input samples, so it can reveal the
/// ploidy or the magnitude of the values of a withdrawn one.
void narrow_shapes(BatchRows& rows);

}  // namespace fidelis
