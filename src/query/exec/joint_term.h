#pragma once

#include <vector>

#include "operators/derivation_counter.h"
#include "operators/sample_sums.h"

namespace fidelis {

/// A weight of REF in a batch that lists the ALT alleles in several records. Its score is no sum
/// over split rows, because a sample counts only if it has a complete call in all of the records.
struct JointTerm {
  struct Source {
    uint64_t site_key = 0;
    /// REF is 0.
    uint32_t allele_index = 0;
  };

  /// Returns the derivation whose complete calls are those of the samples that count.
  Derivation make_derivation() const;
  /// Adds the samples from `first_sample_index` on. `calls` are those of make_derivation(), which
  /// `counter` has evaluated.
  void add_sums(const DerivationCounter& counter, std::span<const DerivedCall> calls,
                size_t first_sample_index, SampleSums& sums) const;

  /// By ALT allele, the records that list it.
  std::vector<std::vector<Source>> alleles;
  /// Its `alternate_score` is not used: the ALT copies take their share of `reference_score`.
  RowWeight weight;
};

}  // namespace fidelis
