#include "client/view/allele_counts.h"

#include <algorithm>

#include "vcf/byte_vector.h"

namespace fidelis {
namespace {

/// The size of `codes` is a multiple of the vector size.
uint32_t count_int8_calls(ByteSpan codes, uint32_t allele_index) {
  // The byte counters are summed before they can overflow.
  constexpr size_t kStepBytes = 255 * sizeof(ByteVector);
  const auto code = static_cast<uint8_t>(2 * (allele_index + 1));
  uint32_t total = 0;
  for (size_t first = 0; first < codes.size(); first += kStepBytes) {
    const size_t end = std::min(first + kStepBytes, codes.size());
    ByteVector counts = {};
    for (size_t offset = first; offset < end; offset += sizeof(ByteVector)) {
      counts -= (load_unaligned<ByteVector>(&codes[offset]) & 0xfe) == code;
    }
    for (size_t lane = 0; lane < sizeof(ByteVector); ++lane) total += counts[lane];
  }
  return total;
}

void add_source_counts(const TypedValue& codes, const SiteSource& source, uint32_t allele_count,
                       std::vector<uint32_t>& counts) {
  const auto get_count = [&](uint32_t allele_index) -> uint32_t& {
    return counts[source.allele_map.empty() ? allele_index : source.allele_map[allele_index]];
  };
  const size_t code_count = codes.data.size() >> std::countr_zero(get_value_size(codes.shape.type));
  size_t index = 0;
  // One vector pass per allele is faster than a histogram while the alleles are few.
  if (codes.shape.type == ValueType::kInt8 && allele_count <= 16 && code_count >= 32) {
    index = code_count - (code_count % sizeof(ByteVector));
    for (uint32_t allele_index = 0; allele_index < allele_count; ++allele_index) {
      get_count(allele_index) += count_int8_calls(codes.data.first(index), allele_index);
    }
  }
  for (; index < code_count; ++index) {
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
