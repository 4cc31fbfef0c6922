#pragma once

#include <span>
#include <vector>

#include "query/view/merged_row.h"
#include "query/view/view_plan.h"

namespace fidelis {

namespace internal {
void add_many_calls(const TypedValue& codes, std::span<uint32_t> counts);
}

/// Adds the calls of each allele in the integer GT `codes` to `counts`, which has an element per
/// allele of their record.
inline void add_calls(const TypedValue& codes, std::span<uint32_t> counts) {
  if (codes.shape.type != ValueType::kInt8 || codes.data.size() > 16) {
    return internal::add_many_calls(codes, counts);
  }
#pragma clang loop unroll(disable)
  for (const uint8_t code : codes.data) {
    const auto allele_index = static_cast<uint32_t>((static_cast<int8_t>(code) >> 1) - 1);
    if (allele_index < counts.size()) ++counts[allele_index];
  }
}

/// Sets `counts` to the number of calls of each allele of `row`, REF first, in the selected
/// samples. It is left empty when no source has GT.
void count_row_alleles(const ViewPlan& plan, const RowBlock& block, const MergedRow& row,
                       std::vector<uint32_t>& counts);

inline bool has_alternate_call(std::span<const uint32_t> counts) {
  return counts.size() > 1 && std::ranges::any_of(counts.subspan(1), std::identity());
}

}  // namespace fidelis
