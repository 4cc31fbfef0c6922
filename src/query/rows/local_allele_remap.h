#pragma once

#include "matrix/local_alleles.h"
#include "query/rows/allele_remap.h"

namespace fidelis {

/// As remap_cells(), for a field that lists local alleles or refers to them. The local alleles keep
/// their order, and lose those that `map` drops.
/// Errors: kFailedPrecondition when a cell does not fit its local alleles, or these the record.
Result<FieldCells> remap_local_cells(const FieldCells& cells, uint32_t sample_count,
                                     AlleleDependence dependence, const LocalAlleles& local_alleles,
                                     AlleleMap map, ScratchArena& arena);

}  // namespace fidelis
