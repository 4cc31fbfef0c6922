#pragma once

#include <map>
#include <span>
#include <string>
#include <vector>

#include "base/result.h"
#include "fidelis/scan_stats.h"
#include "matrix/allele.h"
#include "model/region_set.h"

namespace fidelis {

/// A split row that an entry of a variant list selects.
struct VariantMatch {
  int64_t position = 0;
  /// NormalizedAllele::compute_hash().
  uint64_t allele_hash = 0;
  uint32_t entry_index = 0;
  /// Whether the entry's effect allele is the row's REF.
  bool is_swapped = false;

  auto operator<=>(const VariantMatch&) const = default;
};

/// The split rows that a variant list selects.
class VariantMatches {
 public:
  using MatchesByContig = std::map<std::string, std::vector<VariantMatch>, std::less<>>;

  /// The matches may be unsorted and repeated.
  explicit VariantMatches(MatchesByContig matches);

  /// Sorted and distinct.
  const MatchesByContig& get_matches() const { return matches_; }
  /// Ascending by entry.
  std::span<const VariantMatch> find_matches(std::string_view contig,
                                             const NormalizedAllele& allele) const;
  /// Returns the first base of each row.
  RegionSet list_positions() const;

  /// The bytes are for another process of the same version.
  std::string serialize_bytes() const;
  /// Errors: kCorruption.
  static Result<VariantMatches> parse_bytes(std::string_view bytes);

  /// The reads that found the matches. These members are not serialized.
  ScanStats search_stats;
  /// The list's entries, and the peak memory of the list, the matches and their regions.
  uint32_t entry_count = 0;
  uint64_t peak_bytes = 0;

 private:
  MatchesByContig matches_;
};

}  // namespace fidelis
