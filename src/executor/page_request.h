#pragma once

#include <span>
#include <vector>

#include "executor/chunk_access.h"
#include "model/page_format.h"
#include "model/range_sizes.h"
#include "model/trimmed_run.h"
#include "proto/node.pb.h"
#include "rpc/message.h"

/// Turns byte ranges into ReadChunksRequests, and responses into verified payload. No I/O.
namespace fidelis {

/// The ends of a read's ranges at which no other read will need the rest of the page.
struct EdgeTrim {
  bool trims_heads = false;
  bool trims_tails = false;
};

struct PageRun {
  TrimmedRun get_trimmed_run() const { return {pages, head_skip_bytes, tail_skip_bytes}; }

  PageRange pages;
  /// For a piece of a run that no single request holds: the payload of the whole run, which starts
  /// at `whole_first_page`. Otherwise empty, and the payload stays in the response's buffer.
  Buffer whole_payload;
  uint64_t whole_first_page = 0;
  uint32_t head_skip_bytes = 0;
  uint32_t tail_skip_bytes = 0;
};

/// The pages of one chunk within one request.
struct RequestPart {
  uint64_t get_wire_size() const;

  ChunkKey chunk;
  ChunkKind kind = ChunkKind::kSampleMajor;
  std::vector<PageRun> runs;
  uint64_t page_count = 0;
  /// As in proto::ChunkRead.
  uint32_t amplification = 1;
  ChunkAccess access;
};

struct PageRequest {
  std::vector<RequestPart> parts;
  uint64_t page_count = 0;
};

struct RequestPlan {
  std::vector<RequestPart> parts;
  /// The starts of the runs that begin with reusable pages. No part requests them.
  std::vector<PageRun> reused_runs;
};

struct Fragment {
  uint64_t offset = 0;
  Buffer bytes;
};

/// One element per part. A whole run's fragment is complete once all its parts have succeeded.
using PartResults = std::vector<Result<std::vector<Fragment>>>;

/// Returns the runs of pages that hold the sorted, disjoint `ranges`. Gaps are left out: the node
/// knows its disk, and reads across those that are cheaper than a seek.
std::vector<PageRange> coalesce_pages(std::span<const ByteRange> ranges);

/// Covers `runs` with parts of at most `max_page_count` pages, except where a run begins inside one
/// of `reusable_runs`. Both lists come from coalesce_pages().
RequestPlan plan_requests(const ChunkKey& chunk, ChunkKind kind, std::span<const PageRange> runs,
                          std::span<const PageRange> reusable_runs, uint64_t max_page_count);

/// Leaves out of `parts` the bytes of their first and last pages that lie outside `ranges`, which
/// they were planned for. Returns the pages that stay whole of `runs`, the result of
/// coalesce_pages().
std::vector<PageRange> trim_parts(std::span<const ByteRange> ranges,
                                  std::span<const PageRange> runs, EdgeTrim trim,
                                  std::span<RequestPart> parts);

proto::ReadChunksRequest make_read_message(const PageRequest& request);

/// Verifies the pages of `reply`, whose attachment it overwrites.
/// Errors: kCorruption for a reply that does not match `request`.
Result<PartResults> extract_parts(const PageRequest& request,
                                  const Reply<proto::ReadChunksResponse>& reply);

}  // namespace fidelis
