#pragma once

#include <vector>

#include "base/result.h"
#include "formats/pgen/hard_calls.h"

namespace fidelis::pgen {

/// A dosage that a hard call does not imply. One allele copy is 2^14.
struct Dosage {
  uint32_t sample_index = 0;
  uint16_t value = 0;
  /// The first haplotype's share minus the second's. Zero where the hard call has the phase, or
  /// there is none.
  int16_t phase_difference = 0;
};

/// Imports the non-empty DS `cells` as `plink2 --bcf FILE dosage=DS` does: each value that is not
/// missing replaces the sample's element of `calls`, which were loaded from `genotypes`. Errors:
/// kUnsupported for a value outside 0 to the ploidy, or on a row of several ALT alleles.
Status load_dosages(const TypedValue& cells, const TypedValue& genotypes, uint32_t allele_count,
                    HardCalls& calls, std::vector<Dosage>& dosages);

}  // namespace fidelis::pgen
