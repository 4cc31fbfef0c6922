#include "model/trimmed_run.h"

#include <algorithm>
#include <cstring>

#include "base/digest.h"

namespace fidelis {
namespace {

/// The bytes before and after the whole pages.
struct EdgeSizes {
  size_t head_bytes;
  size_t tail_bytes;
};

EdgeSizes get_edge_sizes(const TrimmedRun& run) {
  const uint64_t edge_bytes =
      run.get_payload_range().size - run.get_whole_pages().get_payload_range().size;
  const uint64_t head_bytes =
      run.head_skip_bytes == 0 ? 0 : std::min(edge_bytes, kPagePayloadBytes - run.head_skip_bytes);
  return {head_bytes, edge_bytes - head_bytes};
}

}  // namespace

bool TrimmedRun::is_valid() const {
  const uint64_t skip_bytes = uint64_t{head_skip_bytes} + tail_skip_bytes;
  return std::max(head_skip_bytes, tail_skip_bytes) < kPagePayloadBytes &&
         skip_bytes < pages.get_payload_range().size;
}

ByteRange TrimmedRun::get_payload_range() const {
  const ByteRange range = pages.get_payload_range();
  return {range.offset + head_skip_bytes, range.size - head_skip_bytes - tail_skip_bytes};
}

PageRange TrimmedRun::get_whole_pages() const {
  const uint64_t head_count = head_skip_bytes > 0 ? 1 : 0;
  const uint64_t edge_count = head_count + (tail_skip_bytes > 0 ? 1 : 0);
  return {pages.first_page + head_count, pages.page_count - std::min(edge_count, pages.page_count)};
}

uint64_t TrimmedRun::get_wire_size() const {
  return get_payload_range().size +
         (get_whole_pages().page_count * (kPageBytes - kPagePayloadBytes));
}

Status TrimmedRun::append_wire_form(const ChunkKey& chunk, std::span<const Buffer> page_buffers,
                                    std::vector<Buffer>& output, uint32_t& edge_checksum) const {
  const auto append_edge = [&](const Buffer& page, uint64_t page_index, size_t offset,
                               size_t size_bytes) -> Status {
    FIDELIS_TRY(verify_pages(chunk, page_index, page.get_span()));
    output.push_back(page.get_slice(offset, size_bytes));
    edge_checksum = compute_crc32c(output.back().get_span(), edge_checksum);
    return {};
  };
  const auto [head_bytes, tail_bytes] = get_edge_sizes(*this);
  if (head_bytes > 0) {
    FIDELIS_TRY(append_edge(page_buffers.front().get_slice(0, kPageBytes), pages.first_page,
                            head_skip_bytes, head_bytes));
  }
  size_t offset = head_bytes > 0 ? kPageBytes : 0;
  size_t remaining_bytes = get_whole_pages().page_count * kPageBytes;
  for (const Buffer& buffer : page_buffers) {
    const size_t size_bytes = std::min(remaining_bytes, buffer.size() - offset);
    if (size_bytes > 0) output.push_back(buffer.get_slice(offset, size_bytes));
    remaining_bytes -= size_bytes;
    offset = 0;
  }
  if (tail_bytes == 0) return {};
  const Buffer& last = page_buffers.back();
  return append_edge(last.get_slice(last.size() - kPageBytes, kPageBytes), pages.get_end_page() - 1,
                     0, tail_bytes);
}

Status TrimmedRun::extract_wire_form(const ChunkKey& chunk, ByteSpan wire_form, uint8_t* payload,
                                     uint32_t& edge_checksum) const {
  const auto copy_edge = [&](ByteSpan edge, uint8_t* target) {
    if (edge.empty()) return;
    edge_checksum = compute_crc32c(edge, edge_checksum);
    std::memmove(target, edge.data(), edge.size());
  };
  const auto [head_bytes, tail_bytes] = get_edge_sizes(*this);
  const PageRange whole_pages = get_whole_pages();
  const size_t whole_bytes = whole_pages.get_payload_range().size;
  copy_edge(wire_form.first(head_bytes), payload);
  FIDELIS_TRY(extract_payload(chunk, whole_pages.first_page,
                              wire_form.subspan(head_bytes, whole_pages.page_count * kPageBytes),
                              {payload + head_bytes, whole_bytes}));
  copy_edge(wire_form.last(tail_bytes), payload + head_bytes + whole_bytes);
  return {};
}

}  // namespace fidelis
