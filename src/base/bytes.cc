#include "base/bytes.h"

#include <algorithm>
#include <cstdlib>
#include <new>

#include "base/large_allocator.h"

namespace fidelis {
namespace {

/// AddressSanitizer checks only memory from malloc.
constexpr bool kUsesLargeAllocator = !__has_feature(address_sanitizer);
constexpr size_t kMinRecycledBytes = size_t{128} << 10;

}  // namespace

std::vector<ByteRange> coalesce_ranges(std::vector<ByteRange> ranges, uint64_t max_gap_bytes) {
  if (!std::ranges::is_sorted(ranges)) std::ranges::sort(ranges);
  size_t output_count = 0;
  for (const ByteRange range : ranges) {
    if (range.size == 0) continue;
    if (output_count > 0 && range.offset <= ranges[output_count - 1].get_end() + max_gap_bytes) {
      ByteRange& previous = ranges[output_count - 1];
      previous.size = std::max(previous.get_end(), range.get_end()) - previous.offset;
    } else {
      ranges[output_count++] = range;
    }
  }
  ranges.resize(output_count);
  return ranges;
}

Buffer Buffer::allocate(size_t size_bytes, size_t alignment_bytes) {
  if (size_bytes >= kMinLargeAllocationBytes && kUsesLargeAllocator) {
    return {allocate_large_memory(size_bytes + kPaddingBytes), size_bytes};
  }
  void* memory = nullptr;
  if (posix_memalign(&memory, alignment_bytes, size_bytes + kPaddingBytes) != 0) {
    throw std::bad_alloc();
  }
  return {std::shared_ptr<uint8_t>(static_cast<uint8_t*>(memory), std::free), size_bytes};
}

Buffer Buffer::allocate_recycled(size_t size_bytes, size_t alignment_bytes) {
  if (size_bytes < kMinRecycledBytes || !kUsesLargeAllocator) {
    return allocate(size_bytes, alignment_bytes);
  }
  return {allocate_large_memory(size_bytes + kPaddingBytes), size_bytes};
}

Buffer Buffer::copy_from(ByteSpan bytes) {
  Buffer buffer = allocate(bytes.size());
  std::ranges::copy(bytes, buffer.data());
  return buffer;
}

void ChunkFragments::add_fragment(uint64_t offset, Buffer bytes) {
  if (find_range({offset, bytes.size()}) != nullptr) return;
  const uint64_t end = offset + bytes.size();
  const auto first = std::ranges::lower_bound(fragments_, offset, {}, &Fragment::offset);
  const auto last = std::find_if(first, fragments_.end(), [&](const Fragment& fragment) {
    return fragment.offset + fragment.bytes.size() > end;
  });
  fragments_.insert(fragments_.erase(first, last), {offset, std::move(bytes)});
}

const uint8_t* ChunkFragments::find_range(ByteRange range) const {
  const auto next = std::ranges::upper_bound(fragments_, range.offset, {}, &Fragment::offset);
  if (next == fragments_.begin()) return nullptr;
  const Fragment& fragment = *std::prev(next);
  const uint64_t start = range.offset - fragment.offset;
  if (start > fragment.bytes.size() || range.size > fragment.bytes.size() - start) return nullptr;
  return fragment.bytes.data() + start;
}

}  // namespace fidelis
