#pragma once

#include "node/degraded_read_log.h"
#include "node/node_context.h"

namespace fidelis {

/// Registers ReadChunksRequest and ReportCorruptionRequest, for every role.
void add_read_methods(const NodeContext& context, DegradedReadLog& degraded_reads);

/// Returns the total time between the arrival and the answer of scan-class reads.
double get_scan_request_seconds();

/// Reads and verifies sorted, disjoint `payload_ranges` of a chunk on this node, through the
/// scheduler and the cache. Each range lies in one fragment. Blocks.
/// Errors: kNotFound; kCorruption; kIoError; kCancelled with `call`.
Result<ChunkFragments> read_local_ranges(const NodeContext& context, const ChunkKey& key,
                                         std::span<const ByteRange> payload_ranges,
                                         const ServerCall& call);

}  // namespace fidelis
