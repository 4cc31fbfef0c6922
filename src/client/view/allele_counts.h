#pragma once

#include <vector>

#include "client/view/merged_row.h"
#include "client/view/view_plan.h"

namespace fidelis {

/// Sets `counts` to the number of calls of each allele of `row`, REF first, in the selected
/// samples. It is left empty when no source has GT.
void count_row_alleles(const ViewPlan& plan, const RowBlock& block, const MergedRow& row,
                       std::vector<uint32_t>& counts);

}  // namespace fidelis
