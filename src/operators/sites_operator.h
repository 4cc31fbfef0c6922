#pragma once

#include <span>

#include "operators/site_request.h"
#include "operators/tile_task.h"
#include "proto/sites_operator.pb.h"

namespace fidelis {

/// Errors: kInvalidArgument for a selection that does not fit the chunk.
Result<TaskPlan> plan_sites_operator(const proto::SitesOperator& message,
                                     const SiteChunkReader& reader);

Result<TaskResult> run_sites_operator(const proto::SitesOperator& message,
                                      const SiteChunkReader& reader,
                                      const ChunkFragments& fragments);

/// Returns the wire form of element `index` of the task's `pages`; empty if `result` is too short.
ByteSpan find_page_result(ByteSpan result, size_t index);

/// The parts of the operator that site_search.h shares.
TaskPlan plan_site_pages(const SiteChunkReader& reader, std::span<const uint32_t> page_indexes,
                         const SiteProjection& projection);
/// Returns the useful bytes. The page exists.
Result<uint64_t> append_page_rows(Bytes& output, const SiteRequest& request,
                                  const SiteChunkReader& reader, const proto::SitePageRows& rows,
                                  const ChunkFragments& fragments);

}  // namespace fidelis
