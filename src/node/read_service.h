#pragma once

#include "node/degraded_read_log.h"
#include "node/misdecode_log.h"
#include "node/node_context.h"
#include "proto/chunk_access.pb.h"

namespace fidelis {

/// Registers ReadChunksRequest and ReportCorruptionRequest, for every role. A user needs a grant.
void add_read_methods(const NodeContext& context, DegradedReadLog& degraded_reads,
                      MisdecodeLog& misdecodes);

/// Returns the total time between the arrival and the answer of scan-class reads.
double get_scan_request_seconds();

/// Counts the answer to a read or a task that arrived at `start_time`.
void record_read_response(const ServerCall& call, proto::TrafficClass traffic_class,
                          size_t size_bytes, TimePoint start_time);

/// Reads a stored chunk, or reconstructs its pages. A failed read makes the scrubber look at the
/// file.
void start_chunk_read(const NodeContext& context, const ChunkKey& key,
                      proto::Reconstruction reconstruction, PageReadRequest request);

/// Verifies the `pages` that a read of `runs` gave, and returns one fragment per run.
/// Errors: kCorruption, which also makes the scrubber look at the file.
Result<ChunkFragments> extract_local_pages(const NodeContext& context, const ChunkKey& key,
                                           std::span<const PageRange> runs,
                                           const std::vector<Buffer>& pages);

}  // namespace fidelis
