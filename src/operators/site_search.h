#pragma once

#include <span>
#include <vector>

#include "operators/site_request.h"
#include "operators/tile_task.h"

/// Finds the sites that overlap regions. The index settles the pages that lie inside a region, so
/// only those on a region's edge are read.
namespace fidelis {

/// Up to this many, the result of a search has the sites themselves, which saves a round trip.
constexpr uint64_t kMaxReturnedSiteCount = 8192;

struct OverlappingPage {
  uint32_t page_index = 0;
  /// Those that overlap the page; empty if all its sites are selected.
  std::span<const PositionRange> edge_regions;
};

/// Returns the pages of a SiteSpan with the given `sites` that may overlap the sorted, disjoint
/// `regions`. With `has_unknown_ends`, a site may reach any later position.
/// Errors: kCorruption when `sites` are not whole pages of the chunk.
Result<std::vector<OverlappingPage>> find_overlapping_pages(const SiteChunkReader& reader,
                                                            SiteRange sites,
                                                            std::span<const PositionRange> regions,
                                                            bool has_unknown_ends);

/// The Sites operator for a `message` with spans. Errors: kInvalidArgument; kCorruption.
Result<TaskPlan> plan_site_search(const proto::SitesOperator& message,
                                  const SiteChunkReader& reader);
Result<TaskResult> run_site_search(const proto::SitesOperator& message,
                                   const SiteChunkReader& reader, const ChunkFragments& fragments);

}  // namespace fidelis
