#pragma once

#include "base/result.h"
#include "operators/genotype_counts.h"
#include "proto/count.pb.h"

/// The wire form of one tile's GenotypeCounts.
namespace fidelis {

inline constexpr uint32_t kMaxCountedSiteCount = 1U << 16;

/// Appends every site of `counts`, which were taken over `sample_count` samples.
void append_tile_counts(const GenotypeCounts& counts, uint32_t sample_count,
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

}  // namespace fidelis
