#include "model/page_format.h"

#include <algorithm>
#include <cstring>

#include "base/byte_io.h"
#include "base/digest.h"

namespace fidelis {
namespace {

class PageChecksummer {
 public:
  explicit PageChecksummer(const ChunkKey& chunk) {
    std::ranges::copy(encode_chunk_key(chunk), prefix_.begin());
  }

  uint32_t compute_checksum(uint64_t page_index, const uint8_t* page) {
    store_unaligned(&prefix_[kEncodedChunkKeyBytes], page_index);
    return compute_crc32c({page, kPagePayloadBytes}, compute_crc32c(prefix_));
  }

 private:
  std::array<uint8_t, kEncodedChunkKeyBytes + sizeof(uint64_t)> prefix_{};
};

}  // namespace

std::vector<PageRange> coalesce_runs(std::span<const PageRange> runs, uint64_t max_gap_pages) {
  std::vector<ByteRange> ranges;
  ranges.reserve(runs.size());
  for (const PageRange& run : runs) ranges.push_back({run.first_page, run.page_count});
  std::vector<PageRange> joined_runs;
  for (const ByteRange& range : coalesce_ranges(std::move(ranges), max_gap_pages)) {
    joined_runs.push_back({range.offset, range.size});
  }
  return joined_runs;
}

Buffer seal_pages(const ChunkKey& chunk, uint64_t first_page, ByteSpan payload) {
  const uint64_t page_count = get_page_count(payload.size());
  Buffer pages = Buffer::allocate_recycled(page_count * kPageBytes);
  PageChecksummer checksummer(chunk);
  for (uint64_t index = 0; index < page_count; ++index) {
    uint8_t* page = pages.data() + index * kPageBytes;
    const size_t offset = index * kPagePayloadBytes;
    const size_t size_bytes = std::min(kPagePayloadBytes, payload.size() - offset);
    std::memcpy(page, payload.data() + offset, size_bytes);
    std::memset(page + size_bytes, 0, kPagePayloadBytes - size_bytes);
    store_unaligned(page + kPagePayloadBytes,
                    checksummer.compute_checksum(first_page + index, page));
  }
  return pages;
}

Status verify_pages(const ChunkKey& chunk, uint64_t first_page, ByteSpan pages) {
  return extract_payload(chunk, first_page, pages, {});
}

Status extract_payload(const ChunkKey& chunk, uint64_t first_page, ByteSpan pages,
                       MutableByteSpan payload) {
  const uint64_t page_count = pages.size() / kPageBytes;
  if (pages.size() % kPageBytes != 0 || get_page_count(payload.size()) > page_count) {
    return make_error(ErrorCode::kCorruption, "incomplete pages: {} first_page={} size_bytes={}",
                      format_chunk_key(chunk), first_page, pages.size());
  }
  PageChecksummer checksummer(chunk);
  for (uint64_t index = 0; index < page_count; ++index) {
    const uint8_t* page = pages.data() + index * kPageBytes;
    const auto expected = load_unaligned<uint32_t>(page + kPagePayloadBytes);
    const uint32_t actual = checksummer.compute_checksum(first_page + index, page);
    if (actual != expected) {
      return make_error(ErrorCode::kCorruption,
                        "checksum mismatch: {} page_index={} expected={:#010x} actual={:#010x}",
                        format_chunk_key(chunk), first_page + index, expected, actual);
    }
    const size_t offset = index * kPagePayloadBytes;
    if (offset < payload.size()) {
      std::memmove(payload.data() + offset, page,
                   std::min(kPagePayloadBytes, payload.size() - offset));
    }
  }
  return {};
}

}  // namespace fidelis
