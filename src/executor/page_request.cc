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

Result<Fragment> extract_run(const ChunkKey& chunk, const PageRun& run, const Buffer& wire_form,
                             uint32_t& edge_checksum) {
  const TrimmedRun trimmed = run.get_trimmed_run();
  const ByteRange range = trimmed.get_payload_range();
  const Fragment fragment =
      run.whole_payload.empty()
          ? Fragment{range.offset, wire_form.get_slice(0, range.size)}
          : Fragment{run.whole_first_page * kPagePayloadBytes, run.whole_payload};
  FIDELIS_TRY(trimmed.extract_wire_form(chunk, wire_form.get_span(),
                                        fragment.bytes.data() + (range.offset - fragment.offset),
                                        edge_checksum));
  return fragment;
}

Result<std::vector<Fragment>> extract_part(const RequestPart& part, const Buffer& wire_form,
                                           uint32_t expected_checksum) {
  std::vector<Fragment> fragments;
  size_t offset = 0;
  uint32_t edge_checksum = 0;
  for (const PageRun& run : part.runs) {
    const size_t size_bytes = run.get_trimmed_run().get_wire_size();
    fragments.push_back(FIDELIS_TRY(
        extract_run(part.chunk, run, wire_form.get_slice(offset, size_bytes), edge_checksum)));
    offset += size_bytes;
  }
  if (edge_checksum == expected_checksum) return fragments;
  return make_error(ErrorCode::kCorruption,
                    "checksum mismatch in partial pages: {} expected={:#010x} actual={:#010x}",
                    format_chunk_key(part.chunk), expected_checksum, edge_checksum);
}

}  // namespace

uint64_t RequestPart::get_wire_size() const {
  uint64_t size_bytes = 0;
  for (const PageRun& run : runs) size_bytes += run.get_trimmed_run().get_wire_size();
  return size_bytes;
}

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

std::vector<PageRange> trim_parts(std::span<const ByteRange> ranges,
                                  std::span<const PageRange> runs, EdgeTrim trim,
                                  std::span<RequestPart> parts) {
  std::vector<TrimmedRun> trimmed_runs;
  std::vector<PageRange> whole_runs;
  for (const PageRange& pages : runs) {
    const ByteRange payload = pages.get_payload_range();
    const auto first = std::ranges::upper_bound(ranges, payload.offset, {}, &ByteRange::get_end);
    const auto end = std::ranges::lower_bound(ranges, payload.get_end(), {}, &ByteRange::offset);
    // The next read may start in a short run's first record, and reuses only from a whole page on.
    constexpr uint64_t kMaxSharedPageCount = 7;
    const bool trims_head =
        trim.trims_heads && (trim.trims_tails || pages.page_count > kMaxSharedPageCount);
    const TrimmedRun run{
        pages, trims_head ? static_cast<uint32_t>(first->offset - payload.offset) : 0,
        trim.trims_tails ? static_cast<uint32_t>(payload.get_end() - std::prev(end)->get_end())
                         : 0};
    trimmed_runs.push_back(run);
    if (run.get_whole_pages().page_count > 0) whole_runs.push_back(run.get_whole_pages());
  }
  auto whole = trimmed_runs.begin();
  for (RequestPart& part : parts) {
    for (PageRun& run : part.runs) {
      while (whole->pages.get_end_page() <= run.pages.first_page) ++whole;
      if (run.pages.first_page == whole->pages.first_page)
        run.head_skip_bytes = whole->head_skip_bytes;
      if (run.pages.get_end_page() == whole->pages.get_end_page())
        run.tail_skip_bytes = whole->tail_skip_bytes;
    }
  }
  return whole_runs;
}

proto::ReadChunksRequest make_read_message(const PageRequest& request) {
  proto::ReadChunksRequest message;
  for (const RequestPart& part : request.parts) {
    proto::ChunkRead& read = *message.add_reads();
    *read.mutable_chunk_id() = make_chunk_id(part.chunk);
    read.set_amplification(part.amplification);
    part.access.fill_message(*read.mutable_access());
    const bool is_trimmed = part.get_wire_size() != part.page_count * kPageBytes;
    for (const PageRun& run : part.runs) {
      read.add_first_pages(run.pages.first_page);
      read.add_page_counts(run.pages.page_count);
      if (!is_trimmed) continue;
      read.add_head_skip_bytes(run.head_skip_bytes);
      read.add_tail_skip_bytes(run.tail_skip_bytes);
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
    const size_t size_bytes = part.get_wire_size();
    if (size_bytes > reply.attachment.size() - offset) {
      return make_error(ErrorCode::kCorruption,
                        "short response: size_bytes={} expected at least {}",
                        reply.attachment.size(), offset + size_bytes);
    }
    results.push_back(extract_part(part, reply.attachment.get_slice(offset, size_bytes),
                                   outcome.edge_checksum()));
    offset += size_bytes;
  }
  return results;
}

}  // namespace fidelis
