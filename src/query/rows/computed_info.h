#pragma once

#include <span>

#include "formats/vcf/output_buffer.h"
#include "formats/vcf/output_record.h"
#include "formats/vcf/typed_output.h"
#include "query/output/view/view_plan.h"

/// The INFO pairs that are computed from GT. They are inline, because they run for every row of a
/// one-sample scan. `allele_counts` is from count_row_alleles().
namespace fidelis {

/// Bounds a pair of `value_count` numbers.
inline size_t get_max_pair_size(size_t value_count) {
  return kMaxKeyPrefixBytes + (4 * value_count);
}

/// Writes AC, AN or AF at `output` and advances it. Returns the number of pairs written: none where
/// the value is undefined. Without `defines_frequency`, the values of AF are missing.
[[gnu::always_inline]] inline uint32_t write_computed_pair(uint8_t*& output, int32_t key_index,
                                                           InfoAction action,
                                                           std::span<const uint32_t> allele_counts,
                                                           bool defines_frequency = true) {
  if (allele_counts.size() < (action == InfoAction::kAlleleNumber ? 1 : 2)) return 0;
  const std::span<const uint32_t> alternate_counts = allele_counts.subspan(1);
  output = write_typed_index(output, key_index);
  if (action == InfoAction::kAlleleCounts) {
    output = write_typed_indexes(output, alternate_counts);
    return 1;
  }
  uint32_t total = 0;
#pragma clang loop vectorize(disable) unroll(disable)
  for (const uint32_t count : allele_counts) total += count;
  if (action == InfoAction::kAlleleNumber) {
    output = write_typed_index(output, total);
    return 1;
  }
  output = write_type_descriptor(
      output, {ValueType::kFloat, static_cast<uint32_t>(alternate_counts.size())});
#pragma clang loop vectorize(disable) unroll(disable)
  for (const uint32_t count : alternate_counts) {
    const std::optional<double> frequency =
        defines_frequency ? compute_allele_frequency(count, total) : std::nullopt;
    store_unaligned(output, frequency ? std::bit_cast<uint32_t>(static_cast<float>(*frequency))
                                      : kMissingFloatBits);
    output += sizeof(float);
  }
  return 1;
}

}  // namespace fidelis
