#include "query/exec/joint_term.h"

#include <algorithm>

namespace fidelis {
namespace {

/// `call` is complete. Returns its copies of the allele, scaled to a call of `ploidy` alleles.
uint32_t count_copies(const TypedValue& call, uint32_t allele_index, uint32_t ploidy) {
  uint32_t copy_count = 0;
  uint32_t call_ploidy = 0;
  for (; call_ploidy < call.shape.value_count; ++call_ploidy) {
    const int32_t code = call.get_integer(call_ploidy);
    if (code == kEndOfVectorInt32) break;
    copy_count += std::cmp_equal(decode_allele(code), allele_index) ? 1 : 0;
  }
  return copy_count * ploidy / std::max(call_ploidy, 1U);
}

}  // namespace

Derivation JointTerm::make_derivation() const {
  Derivation derivation{.rule = DerivationRule::kOtherRecords};
  std::vector<Evidence>& evidence = derivation.evidence;
  for (const std::vector<Source>& sources : alleles) {
    for (const Source& source : sources)
      evidence.push_back({.site_key = source.site_key, .end = 1});
  }
  std::ranges::sort(evidence);
  evidence.erase(std::ranges::unique(evidence).begin(), evidence.end());
  derivation.record_count = evidence.size();
  return derivation;
}

void JointTerm::add_sums(const DerivationCounter& counter, std::span<const DerivedCall> calls,
                         size_t first_sample_index, SampleSums& sums) const {
  sums.add_derived_calls(calls, weight, first_sample_index);
  const std::span scores = sums.get_column(SampleColumn::kScore).subspan(first_sample_index);
  for (size_t sample = 0; sample < calls.size(); ++sample) {
    const uint32_t ploidy = calls[sample].ploidy;
    if (calls[sample].tally_copies(1).count_complete_calls() == 0) continue;
    uint32_t alternate_count = 0;
    for (const std::vector<Source>& sources : alleles) {
      // The records of an allele that is listed twice may call the same copies.
      uint32_t copy_count = 0;
      for (const auto [site_key, allele_index] : sources) {
        const TypedValue call = counter.get_cells(site_key).genotypes.get_cell(sample);
        copy_count = std::max(copy_count, count_copies(call, allele_index, ploidy));
      }
      alternate_count += copy_count;
    }
    scores[sample] -= static_cast<uint64_t>(__int128_t{weight.reference_score} *
                                            std::min(alternate_count, ploidy) / ploidy);
  }
}

}  // namespace fidelis
