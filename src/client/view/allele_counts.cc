#include "client/view/allele_counts.h"

#include <algorithm>

namespace fidelis {
namespace {

uint32_t count_int8_calls(ByteSpan codes, uint32_t allele_index) {
  // A byte counter lets the compiler vectorize without widening.
  constexpr size_t kStepBytes = 224;
  const auto code = static_cast<uint8_t>(2 * (allele_index + 1));
  uint32_t total = 0;
  for (size_t first = 0; first < codes.size(); first += kStepBytes) {
    uint8_t count = 0;
    for (const uint8_t value : codes.subspan(first, std::min(kStepBytes, codes.size() - first))) {
      count += (value & 0xfe) == code;
    }
    total += count;
  }
  return total;
}

void add_source_counts(const TypedValue& codes, const SiteSource& source, uint32_t allele_count,
                       std::vector<uint32_t>& counts) {
  const auto get_count = [&](uint32_t allele_index) -> uint32_t& {
    return counts[source.allele_map.empty() ? allele_index : source.allele_map[allele_index]];
  };
  const size_t code_count = codes.data.size() / get_value_size(codes.shape.type);
  // One vector pass per allele is faster than a histogram while the alleles are few.
  if (codes.shape.type == ValueType::kInt8 && allele_count <= 16 && code_count >= 32) {
    for (uint32_t index = 0; index < allele_count; ++index) {
      get_count(index) += count_int8_calls(codes.data, index);
    }
    return;
  }
  for (size_t index = 0; index < code_count; ++index) {
    const auto allele_index = static_cast<uint32_t>((codes.get_integer(index) >> 1) - 1);
    if (allele_index < allele_count) ++get_count(allele_index);
  }
}

}  // namespace

void count_row_alleles(const ViewPlan& plan, const RowBlock& block, const MergedRow& row,
                       std::vector<uint32_t>& counts) {
  counts.clear();
  for (const SiteSource& source : row.sources) {
    const BatchMapping& batch = plan.batches[source.batch_index];
    if (batch.genotype_column_index == kNoColumn) continue;
    const FieldCells cells = get_field_cells(block, source, batch.genotype_column_index);
    const TypedValue codes{cells.shape,
                           {cells.data, batch.sample_count * cells.shape.get_cell_size()}};
    if (!codes.is_integer()) continue;
    while (counts.size() < row.allele_count) counts.push_back(0);
    add_source_counts(codes, source, get_sites(block, source).allele_counts[source.site_index],
                      counts);
  }
}

}  // namespace fidelis
