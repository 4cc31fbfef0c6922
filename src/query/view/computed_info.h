#pragma once

#include <span>

#include "formats/vcf/output_buffer.h"
#include "formats/vcf/output_record.h"
#include "formats/vcf/typed_output.h"
#include "query/view/view_plan.h"

/// The INFO pairs that are computed from GT. They are inline, because they run for every row of a
/// one-sample scan. `allele_counts` is from count_row_alleles().
namespace fidelis {

/// Bounds a pair of `value_count` numbers.
inline size_t get_max_pair_size(size_t value_count) {
  return kMaxKeyPrefixBytes + (4 * value_count);
}

/// Writes AC, AN or AF at `output` and advances it. Returns the number of pairs written: none where
/// the value is undefined.
[[gnu::always_inline]] inline uint32_t write_computed_pair(
    uint8_t*& output, int32_t key_index, InfoAction action,
    std::span<const uint32_t> allele_counts) {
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
    const std::optional<double> frequency = compute_allele_frequency(count, total);
    store_unaligned(output, frequency ? std::bit_cast<uint32_t>(static_cast<float>(*frequency))
                                      : kMissingFloatBits);
    output += sizeof(float);
  }
  return 1;
}

/// Bounds what write_subset_info() writes.
inline size_t get_max_subset_info_size(const OutputSite& site) {
  return site.info.size() + (site.info_pair_count * get_max_pair_size(site.allele_count));
}

/// Writes the stored `info` of a single batch as SiteMode::kSubset returns it, and advances
/// `output`. Returns the number of pairs written.
[[gnu::always_inline]] inline uint32_t write_subset_info(uint8_t*& output,
                                                         std::span<const InfoAction> actions,
                                                         ByteSpan info,
                                                         std::span<const uint32_t> allele_counts) {
  uint32_t pair_count = 0;
  // The pairs that are kept are copied in runs.
  const uint8_t* run_start = info.data();
  const uint8_t* run_end = run_start;
  [[clang::always_inline]] visit_info_pairs(
      info, [&](const InfoPair& pair) __attribute__((always_inline)) {
        // A single batch keeps its dictionary indexes.
        const InfoAction action = find_info_action(actions, pair.key_index);
        run_end = pair.bytes.data() + pair.bytes.size();
        if (action == InfoAction::kCopy) {
          ++pair_count;
          return;
        }
        if (run_start != pair.bytes.data())
          output = copy_bytes({run_start, pair.bytes.data()}, output);
        run_start = run_end;
        if (action == InfoAction::kDrop) return;
        pair_count += write_computed_pair(output, pair.key_index, action, allele_counts);
      });
  output = copy_bytes({run_start, run_end}, output);
  return pair_count;
}

}  // namespace fidelis
