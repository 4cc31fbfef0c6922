#pragma once

#include "base/result.h"
#include "operators/genotype_counts.h"
#include "proto/count.pb.h"

/// The wire form of one tile's GenotypeCounts.
namespace fidelis {

inline constexpr uint32_t kMaxCountedSiteCount = 1U << 16;
/// Bounds the cells that a DerivationCounter holds.
inline constexpr uint64_t kMaxEvidenceCellCount = 1U << 24;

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
