#pragma once

#include "matrix/allele_split.h"

namespace fidelis {

/// Returns the bytes that `row` takes until it is delivered, without sample groups and carriers.
uint64_t measure_row(const AlleleRow& row);

/// Returns the bytes that a block without cells keeps alive.
uint64_t measure_sites(const RowBlock& block);

}  // namespace fidelis
