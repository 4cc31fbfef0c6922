#include "executor/page_request.h"

#include <algorithm>

namespace fidelis {
namespace {

/// Returns how many pages from the start of `run` lie inside one of `reusable_runs`.
uint64_t count_reusable_pages(PageRange run, std::span<const PageRange> reusable_runs) {
  const auto found =
      std::ranges::upper_bound(reusable_runs, run.first_page, {}, &PageRange::get_end_page);
  if (found == reusable_runs.end() || found->first_page > run.first_page) return 0;
  return std::min(found->get_end_page(), run.get_end_page()) - run.first_page;
}

Result<Fragment> extract_run(const ChunkKey& chunk, const PageRun& run, const Buffer& pages) {
  const ByteRange range = run.pages.get_payload_range();
  if (run.whole_payload.empty()) {
    return Fragment{range.offset,
                    FIDELIS_TRY(extract_payload_in_place(chunk, run.pages.first_page, pages))};
  }
  const uint64_t whole_offset = run.whole_first_page * kPagePayloadBytes;
  FIDELIS_TRY(extract_payload(
      chunk, run.pages.first_page, pages.get_span(),
      run.whole_payload.get_span().subspan(range.offset - whole_offset, range.size)));
  return Fragment{whole_offset, run.whole_payload};
}

Result<std::vector<Fragment>> extract_part(const RequestPart& part, const Buffer& pages) {
  std::vector<Fragment> fragments;
  size_t offset = 0;
  for (const PageRun& run : part.runs) {
    const size_t size_bytes = run.pages.page_count * kPageBytes;
    fragments.push_back(
        FIDELIS_TRY(extract_run(part.chunk, run, pages.get_slice(offset, size_bytes))));
    offset += size_bytes;
  }
  return fragments;
}

}  // namespace

std::vector<PageRange> coalesce_pages(std::span<const ByteRange> ranges) {
  std::vector<PageRange> runs(ranges.size());
  std::ranges::transform(ranges, runs.begin(), get_page_range);
  return coalesce_runs(runs, 0);
}

RequestPlan plan_requests(const ChunkKey& chunk, ChunkKind kind, std::span<const PageRange> runs,
                          std::span<const PageRange> reusable_runs, uint64_t max_page_count) {
  RequestPlan plan;
  std::vector<RequestPart>& parts = plan.parts;
  for (const PageRange& run : runs) {
    const uint64_t reused_count = count_reusable_pages(run, reusable_runs);
    const Buffer whole_payload = reused_count > 0 || run.page_count > max_page_count
                                     ? Buffer::allocate_recycled(run.get_payload_range().size)
                                     : Buffer();
    if (reused_count > 0) {
      plan.reused_runs.push_back({{run.first_page, reused_count}, whole_payload, run.first_page});
    }
    for (uint64_t page = run.first_page + reused_count; page < run.get_end_page();
         page += max_page_count) {
      const uint64_t page_count = std::min(max_page_count, run.get_end_page() - page);
      if (parts.empty() || parts.back().page_count + page_count > max_page_count) {
        parts.push_back({chunk, kind});
      }
      parts.back().runs.push_back({{page, page_count}, whole_payload, run.first_page});
      parts.back().page_count += page_count;
    }
  }
  return plan;
}

proto::ReadChunksRequest make_read_message(const PageRequest& request) {
  proto::ReadChunksRequest message;
  for (const RequestPart& part : request.parts) {
    proto::ChunkRead& read = *message.add_reads();
    *read.mutable_chunk_id() = make_chunk_id(part.chunk);
    read.set_amplification(part.amplification);
    part.access.fill_message(*read.mutable_access());
    for (const PageRun& run : part.runs) {
      read.add_first_pages(run.pages.first_page);
      read.add_page_counts(run.pages.page_count);
    }
  }
  return message;
}

Result<PartResults> extract_parts(const PageRequest& request,
                                  const Reply<proto::ReadChunksResponse>& reply) {
  if (static_cast<size_t>(reply.message.outcomes_size()) != request.parts.size()) {
    return make_error(ErrorCode::kCorruption, "invalid response: outcome_count={} read_count={}",
                      reply.message.outcomes_size(), request.parts.size());
  }
  PartResults results;
  size_t offset = 0;
  for (const RequestPart& part : request.parts) {
    const proto::ReadOutcome& outcome = reply.message.outcomes(static_cast<int>(results.size()));
    if (outcome.error_code() != 0) {
      results.emplace_back(
          Error{static_cast<ErrorCode>(outcome.error_code()), outcome.error_message()});
      continue;
    }
    const size_t size_bytes = part.page_count * kPageBytes;
    if (size_bytes > reply.attachment.size() - offset) {
      return make_error(ErrorCode::kCorruption,
                        "short response: size_bytes={} expected at least {}",
                        reply.attachment.size(), offset + size_bytes);
    }
    results.push_back(extract_part(part, reply.attachment.get_slice(offset, size_bytes)));
    offset += size_bytes;
  }
  return results;
}

}  // namespace fidelis
