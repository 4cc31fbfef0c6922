#pragma once

#include <span>

#include "base/result.h"
#include "matrix/matrix_row.h"
#include "matrix/scratch_arena.h"
#include "matrix/value_list.h"
#include "query/view/allele_dependence.h"

namespace fidelis {

struct AlleleMap {
  /// The new index of each old allele, or kDroppedAllele.
  std::span<const uint32_t> indexes;
  /// The length of the new allele list.
  uint32_t allele_count = 0;
};

/// Returns `cells`, which are not empty, rewritten in `arena` for a new allele list. Values of new
/// alleles and genotypes are missing, and a missing cell stays ".".
/// `dependence` is not one of local alleles.
/// Errors: kFailedPrecondition when a vector's length does not fit the old alleles, or when a
/// Number=G vector is neither haploid nor diploid.
Result<FieldCells> remap_cells(const FieldCells& cells, uint32_t sample_count,
                               AlleleDependence dependence, AlleleMap map, ScratchArena& arena);

/// As remap_cells(), for one vector of Number=A, R or G.
Result<ValueList> remap_value_list(const ValueList& values, AlleleDependence dependence,
                                   AlleleMap map);

}  // namespace fidelis
