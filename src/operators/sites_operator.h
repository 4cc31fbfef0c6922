#pragma once

#include <span>
#include <vector>

#include "model/site_range.h"
#include "operators/tile_task.h"
#include "proto/sites_operator.pb.h"

namespace fidelis {

/// Errors: kInvalidArgument for a page that the chunk lacks.
Result<TaskPlan> plan_sites_operator(const proto::SitesOperator& request,
                                     const SiteChunkReader& reader);

/// Decodes all sites of the request's page, whatever its regions.
Result<SiteBlock> decode_requested_page(const proto::SitesOperator& request,
                                        const SiteChunkReader& reader,
                                        const ChunkFragments& fragments);

/// The result is varints with the number of ranges and each one's start and length, and then,
/// unless there is none, encode_site_columns() of their sites.
Result<TaskResult> run_sites_operator(const proto::SitesOperator& request,
                                      const SiteChunkReader& reader,
                                      const ChunkFragments& fragments);

struct SitesResult {
  /// Relative to the page.
  std::vector<SiteRange> ranges;
  /// Only those of `ranges`.
  SiteBlock sites;
};

/// Errors: kCorruption when `result` does not fit `page`.
Result<SitesResult> parse_sites_result(ByteSpan result, const SitePage& page,
                                       SiteColumnMask columns);

}  // namespace fidelis
