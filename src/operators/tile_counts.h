#pragma once

#include "base/result.h"
#include "operators/genotype_counts.h"
#include "proto/count.pb.h"

/// The wire form of one tile's GenotypeCounts.
namespace fidelis {

inline constexpr uint32_t kMaxCountedSiteCount = 1U << 16;
/// Bounds the cells that a DerivationCounter holds.
inline constexpr uint64_t kMaxEvidenceCellCount = 1U << 24;

/// A Counts task holds a tally of each allele, and one of each derivation, for each of its groups.
/// This bounds them to about 30 MB of a node's memory per thread.
class GroupTallyLimit {
 public:
  GroupTallyLimit() = default;
  /// `groups` are those of one tile.
  GroupTallyLimit(const SampleSubsets& groups, bool lists_carriers);

  /// `allele_count` includes the REF alleles. One site is always admitted.
  bool admits_sites(uint64_t site_count, uint64_t allele_count) const;
  /// Returns how many biallelic sites, and how many derivations, are admitted.
  uint64_t get_max_row_count() const;
  /// Makes the limit at least as strict as `other`.
  void merge_limit(const GroupTallyLimit& other);

 private:
  uint64_t allele_size_bytes_ = 0;
  uint64_t site_size_bytes_ = 1;
};

/// Appends every site of `counts`, which were taken over `sample_count` samples.
void append_tile_counts(const GenotypeCounts& counts, uint32_t sample_count,
                        proto::TileCounts& encoded);

void append_derived_counts(std::span<const SiteTally> tallies, uint32_t sample_count,
                           proto::TileCounts& encoded);

/// The sites and samples of a GenotypeCounts that one tile covers.
struct CountedRectangle {
  uint32_t first_site_index = 0;
  uint32_t site_count = 0;
  uint32_t first_sample_index = 0;
  uint32_t sample_count = 0;
};

/// Errors: kCorruption when `encoded` does not fit `rectangle`; `counts` is then unusable.
Status add_tile_counts(const proto::TileCounts& encoded, CountedRectangle rectangle,
                       GenotypeCounts& counts);

/// Errors: kCorruption when `encoded` does not have `derivation_count` tallies.
Result<std::vector<SiteTally>> read_derived_counts(const proto::TileCounts& encoded,
                                                   CountedRectangle rectangle,
                                                   size_t derivation_count);

/// Empties the columns that only calls other than diploid ones fill, if there is no such call. Call
/// it after the last append_tile_counts().
void drop_zero_columns(proto::TileCounts& encoded);

}  // namespace fidelis
