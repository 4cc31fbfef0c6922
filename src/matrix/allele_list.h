#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <vector>

namespace fidelis {

/// REF, then the ALT alleles.
using AlleleList = std::vector<std::string>;

/// Classes of ALT alleles. A record's class is the union of its alleles', and 0 when it has none
/// but <*> or <NON_REF>.
enum VariantClass : uint8_t {
  kSnp = 1,
  kMnp = 2,
  kIndel = 4,
  kOtherVariant = 8,
  kBreakendOrOverlap = 16
};

uint8_t classify_alleles(const AlleleList& alleles);

/// Adds `added` to `merged`, and returns the index of each of its alleles there. The list with
/// the shorter REF is extended by the bases of the longer. Returns an empty vector, and changes
/// nothing, when neither REF is a prefix of the other.
std::vector<uint32_t> merge_allele_lists(AlleleList added, AlleleList& merged);

}  // namespace fidelis
