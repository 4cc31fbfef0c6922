#pragma once

#include <vector>

#include "matrix/matrix_plan.h"
#include "matrix/matrix_row.h"

namespace fidelis {

/// Regroups the records of `rows`, which are all the rows of one position, as `bcftools merge`
/// does by default: SNPs join SNPs, indels join indels, any records join over a shared allele, and
/// each result has at most one record per batch. Unlike there, records whose END or SVLEN differ
/// stay apart. Private records are grouped like all others, so that no cell changes, but a row has
/// only the alleles and the REF bases of the others, and none is formed without one.
std::vector<MatrixRow> merge_position_alleles(const MatrixPlan& plan, const RowBlock& block,
                                              const std::vector<MatrixRow>& rows);

}  // namespace fidelis
