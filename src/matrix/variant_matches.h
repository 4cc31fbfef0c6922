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

/// How a row adds to the score of an entry that counts the copies of REF.
enum class MatchRole : uint8_t {
  /// A row of the entry's record at its first position.
  kOwn,
  /// Another record's ALT allele at that position, which replaces the same REF.
  kSibling,
  /// A row of the entry's record at a later position. Its ALT copies are only subtracted.
  kShifted,
};

/// A split row that an entry of a variant list selects.
struct VariantMatch {
  int64_t position = 0;
  /// NormalizedAllele::compute_hash().
  uint64_t allele_hash = 0;
  uint32_t entry_index = 0;
  /// Whether the entry's effect allele is the row's REF.
  bool is_swapped = false;
  /// The following members serve scores, and are not serialized.
  MatchRole role = MatchRole::kOwn;
  /// The rows of one position with the same number are the alleles of one variant, which counts
  /// once in ALLELE_CT. 0 is a variant of its own.
  uint16_t variant_number = 0;

  auto operator<=>(const VariantMatch&) const = default;
};

/// The variant_number of a row whose variant counts at an earlier position.
inline constexpr uint16_t kCountedVariantNumber = UINT16_MAX;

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
  /// By entry, whether a weight counts the REF of a record, and not every allele but one ALT.
  std::vector<bool> counts_reference;
  /// The weights that match several variants. They have no match.
  std::vector<uint32_t> ambiguous_entries;
  /// The list's entries, and the peak memory of the list, the matches and their regions.
  uint32_t entry_count = 0;
  uint64_t peak_bytes = 0;

 private:
  MatchesByContig matches_;
};

}  // namespace fidelis
