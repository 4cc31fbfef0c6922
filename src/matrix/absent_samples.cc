#include "matrix/absent_samples.h"

namespace fidelis {

void AbsentSamples::add_batch(Absence absence, uint32_t sample_count, SiteTally calls) {
  if (has_derivation(absence)) {
    (absence == Absence::kAssumed ? assumed_count : derived_count) += calls.called_sample_count;
    called_allele_count += calls.called_allele_count;
    partial_call_count += calls.partial_call_count;
    if (absence == Absence::kInsideBlocks) {
      inside_block_count += calls.called_sample_count;
    } else {
      missing_count += sample_count - calls.called_sample_count;
    }
    return;
  }
  const bool is_missing = absence == Absence::kNotCalled || absence == Absence::kUncalledOverlap ||
                          absence == Absence::kEmptyFilter;
  (is_missing ? missing_count : unlisted_count) += sample_count;
  defines_frequency &= absence == Absence::kNotCalled || absence == Absence::kUnlisted;
  if (absence == Absence::kOtherRow || absence == Absence::kOtherAlleles)
    other_row_count += sample_count;
  has_split_allele |= absence == Absence::kOtherRow;
  has_undeclared_batch |= absence == Absence::kUndeclared;
  has_unknown_ploidy |= absence == Absence::kUnknownPloidy;
  has_unknown_overlap |= absence == Absence::kUnknownOverlap;
  has_uncallable_batch |= absence == Absence::kUncallable;
  has_empty_filter |= absence == Absence::kEmptyFilter;
}

void AbsentSamples::add_omitted_alleles(SiteTally calls, SiteTally relaxed_calls,
                                        bool has_respelled_allele) {
  if (relaxed_calls.called_allele_count <= calls.called_allele_count) return;
  defines_frequency = false;
  const uint32_t allele_count = relaxed_calls.called_allele_count - calls.called_allele_count;
  omitted_allele_count += allele_count;
  if (has_respelled_allele) respelled_allele_count += allele_count;
}

}  // namespace fidelis
