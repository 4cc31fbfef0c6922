#pragma once

#include <span>

#include "base/result.h"
#include "matrix/matrix_row.h"
#include "matrix/scratch_arena.h"
#include "matrix/value_list.h"
#include "query/rows/allele_dependence.h"

namespace fidelis {

struct AlleleMap {
  /// The new index of each old allele, or kDroppedAllele.
  std::span<const uint32_t> indexes;
  /// The length of the new allele list.
  uint32_t allele_count = 0;
  /// The GT of the same samples, where it is known. It gives Number=G a ploidy above 2.
  FieldCells genotypes;
};

/// Whether the values of a field may change with the row's alleles. `has_same_indexes` says that
/// each allele keeps its index, and `has_same_bases` that none is trimmed or extended.
inline bool needs_remap(AlleleDependence dependence, bool has_same_indexes, bool has_same_bases) {
  return dependence != AlleleDependence::kNone &&
         (!has_same_indexes || (dependence == AlleleDependence::kPerBase && !has_same_bases));
}

/// Returns the number of unordered calls of `ploidy` alleles, or UINT32_MAX if that is less.
uint32_t count_genotypes(uint32_t allele_count, uint32_t ploidy);

/// Whether each of the `sample_count` cells is ".", which fits any alleles.
bool has_only_missing_cells(const FieldCells& cells, uint32_t sample_count);

/// Returns `cells`, which are not empty, rewritten in `arena` for a new allele list. Values of new
/// alleles and genotypes are missing, and a missing cell stays ".".
/// `dependence` is not one of local alleles.
/// Errors: kFailedPrecondition when a vector's length does not fit the old alleles, or when
/// `dependence` does not say which values belong to an allele. A Number=G vector is haploid,
/// diploid or of the ploidy of its GT.
Result<FieldCells> remap_cells(const FieldCells& cells, uint32_t sample_count,
                               AlleleDependence dependence, AlleleMap map, ScratchArena& arena);

/// Returns the vector length that remap_cells() gives numeric `cells` of Number=G if it succeeds.
uint32_t measure_genotype_vectors(const FieldCells& cells, uint32_t sample_count, AlleleMap map);

/// As remap_cells(), for the vector of Number=A, R or G of `sample_index`.
Result<ValueList> remap_value_list(const ValueList& values, size_t sample_index,
                                   AlleleDependence dependence, AlleleMap map);

}  // namespace fidelis
