#pragma once

#include "base/bytes.h"
#include "base/result.h"
#include "model/stripe_record.h"

/// A chunk is stored and sent as pages: 4092 payload bytes, then a CRC32C of the chunk's identity,
/// the page's index and those bytes. The last page is padded with zeros. A page that is damaged,
/// or is of another chunk or offset, fails at the reader (docs/internals/format/chunk-file.md).
namespace fidelis {

inline constexpr size_t kPageBytes = 4096;
inline constexpr size_t kPagePayloadBytes = kPageBytes - sizeof(uint32_t);
/// The most pages in one ReadChunksRequest (16 MiB).
inline constexpr uint64_t kMaxReadPageCount = 4096;
/// The largest payload of a chunk.
inline constexpr uint64_t kMaxChunkBytes = uint64_t{8} << 30;

struct PageRange {
  uint64_t first_page = 0;
  uint64_t page_count = 0;

  uint64_t get_end_page() const { return first_page + page_count; }
  /// The payload that the pages hold, the padding of a last page included.
  ByteRange get_payload_range() const {
    return {first_page * kPagePayloadBytes, page_count * kPagePayloadBytes};
  }
  auto operator<=>(const PageRange&) const = default;
};

constexpr uint64_t get_page_count(uint64_t payload_size_bytes) {
  return (payload_size_bytes + kPagePayloadBytes - 1) / kPagePayloadBytes;
}

/// Returns the pages that hold `payload_range`; none for an empty range.
constexpr PageRange get_page_range(ByteRange payload_range) {
  const uint64_t first_page = payload_range.offset / kPagePayloadBytes;
  if (payload_range.size == 0) return {first_page, 0};
  return {first_page, get_page_count(payload_range.offset + payload_range.size) - first_page};
}

/// Returns sorted, disjoint runs that cover `runs` and the gaps of up to `max_gap_pages` in them.
std::vector<PageRange> coalesce_runs(std::span<const PageRange> runs, uint64_t max_gap_pages);

/// Returns the pages of `payload`, which starts at page `first_page` of the chunk.
Buffer seal_pages(const ChunkKey& chunk, uint64_t first_page, ByteSpan payload);

/// Errors: kCorruption, which names the chunk and the first invalid page.
Status verify_pages(const ChunkKey& chunk, uint64_t first_page, ByteSpan pages);

/// Verifies `pages` and copies the first `payload.size()` bytes of their payload. `payload` may
/// start at the address of `pages`.
Status extract_payload(const ChunkKey& chunk, uint64_t first_page, ByteSpan pages,
                       MutableByteSpan payload);

}  // namespace fidelis
