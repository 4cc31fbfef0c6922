#include "operators/page_counter.h"

#include <algorithm>
#include <map>
#include <utility>

namespace fidelis {
namespace {

bool has_minimum(std::span<const uint32_t> minimums, std::optional<uint32_t> minimum) {
  return !minimum || std::ranges::binary_search(minimums, *minimum);
}

bool fails_minimum(uint8_t level, std::span<const uint32_t> minimums,
                   std::optional<uint32_t> minimum, AbsentMaskField absent_field) {
  if (!minimum) return false;
  if (level == CallClass::kAbsentFieldLevel) return absent_field == AbsentMaskField::kMask;
  return level <= std::ranges::find(minimums, *minimum) - minimums.begin();
}

}  // namespace

bool is_mask_in_grid(const CallMask& mask, const MaskGrid& grid) {
  return has_minimum(grid.min_qualities, mask.min_quality) &&
         has_minimum(grid.min_depths, mask.min_depth);
}

bool is_derivable_from_histogram(const Derivation& derivation) {
  if (derivation.length_range || derivation.evidence.size() != 1 ||
      derivation.evidence[0].uses_length || derivation.evidence[0].is_length_only) {
    return false;
  }
  return derivation.rule != DerivationRule::kAssumedReference ||
         derivation.reference_calls->has_one_ploidy();
}

PageCounter::PageCounter(const CountsPage& page, const CallFields& fields)
    : page_(page), sums_(2 * page.get_classes().size()) {
  const auto& [min_qualities, min_depths] = page.get_grid();
  const auto& [min_quality, min_depth, absent_field] = fields.mask;
  const bool masks_zero_depths = fields.coverage_min_depth || fields.coverage_depth;
  std::map<std::vector<int32_t>, uint32_t> genotype_indexes;
  for (const CallClass& calls : page.get_classes()) {
    const bool fails_mask =
        fails_minimum(calls.quality_level, min_qualities, min_quality, absent_field) ||
        fails_minimum(calls.depth_level, min_depths, min_depth, absent_field);
    rules_.push_back(
        {genotype_indexes.try_emplace(calls.alleles, rules_.size()).first->second,
         fails_mask || (fields.masks_zero_depth_blocks && calls.starts_zero_depth_block),
         fails_mask ||
             (masks_zero_depths && !fields.masks_only_monomorphic_depths && calls.has_zero_depth),
         fails_mask || (masks_zero_depths && calls.has_zero_depth)});
  }
}

void PageCounter::sum_classes(uint32_t site_index, bool ClassRule::* is_masked) {
  site_calls_.clear();
  const auto get_sum = [sums = sums_.data()](size_t genotype_index, bool masked) -> uint32_t& {
    return sums[(2 * genotype_index) + (masked ? 1 : 0)];
  };
  page_.visit_site(site_index, [&](uint32_t class_index, uint32_t call_count) {
    const ClassRule& rule = rules_[class_index];
    uint32_t& sum = get_sum(rule.genotype_index, rule.*is_masked);
    if (sum == 0) site_calls_.push_back({rule.genotype_index, rule.*is_masked});
    sum += call_count;
  });
  for (GenotypeCalls& calls : site_calls_)
    calls.call_count = std::exchange(get_sum(calls.genotype_index, calls.is_masked), 0);
}

void PageCounter::add_site(uint32_t site_index, uint32_t output_index, GenotypeCounts& counts) {
  sum_classes(site_index, &ClassRule::is_masked);
  for (const auto [genotype_index, is_masked, call_count] : site_calls_) {
    if (!is_masked)
      counts.add_equal_calls(output_index, page_.get_classes()[genotype_index].alleles, call_count);
  }
}

SiteTally PageCounter::tally_derivation(const Derivation& derivation, uint32_t site_index,
                                        uint32_t sample_count) {
  // One cell stands for each element of `site_calls_`, and a last one for the uncalled samples.
  sum_classes(site_index, derivation.evidence[0].is_monomorphic
                              ? &ClassRule::is_masked_as_monomorphic_evidence
                              : &ClassRule::is_masked_as_evidence);
  const size_t cell_count = site_calls_.size() + 1;
  const auto get_alleles = [&](const GenotypeCalls& calls) {
    return std::span(page_.get_classes()[calls.genotype_index].alleles);
  };
  size_t ploidy = 1;
  for (const GenotypeCalls& calls : site_calls_)
    ploidy = std::max(ploidy, get_alleles(calls).size());
  std::vector<int32_t> unmasked_codes(cell_count * ploidy, kEndOfVectorInt32);
  std::vector<int32_t> codes = unmasked_codes;
  for (size_t cell = 0; cell < site_calls_.size(); ++cell) {
    size_t index = cell * ploidy;
    for (const int32_t allele : get_alleles(site_calls_[cell])) {
      unmasked_codes[index] = encode_allele(allele);
      codes[index++] = encode_allele(site_calls_[cell].is_masked ? -1 : allele);
    }
  }
  const auto view_cells = [&](const std::vector<int32_t>& values) {
    return FieldCells{{ValueType::kInt32, static_cast<uint32_t>(ploidy)},
                      reinterpret_cast<const uint8_t*>(values.data())};
  };
  const EvidenceCells cells{view_cells(codes), {}, view_cells(unmasked_codes)};
  const DerivedCall assumed_call = derivation.rule == DerivationRule::kAssumedReference
                                       ? derivation.reference_calls->calls.front()
                                       : DerivedCall();
  SiteTally tally;
  uint32_t remaining_count = sample_count;
  for (size_t cell = 0; cell < cell_count; ++cell) {
    const uint32_t call_count =
        cell < site_calls_.size() ? site_calls_[cell].call_count : remaining_count;
    remaining_count -= call_count;
    const DerivedCall call = derive_call(derivation, {&cells, 1}, {}, cell, assumed_call);
    tally.add_tally(call.tally_copies(call_count));
  }
  return tally;
}

}  // namespace fidelis
