#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <string_view>
#include <vector>

#include "fidelis/check.h"

namespace fidelis {

using ByteSpan = std::span<const uint8_t>;
using MutableByteSpan = std::span<uint8_t>;
using Bytes = std::vector<uint8_t>;

inline ByteSpan view_as_bytes(std::string_view text) {
  return {reinterpret_cast<const uint8_t*>(text.data()), text.size()};
}
inline std::string_view view_as_text(ByteSpan bytes) {
  return {reinterpret_cast<const char*>(bytes.data()), bytes.size()};
}

struct ByteRange {
  uint64_t offset = 0;
  uint64_t size = 0;

  uint64_t get_end() const { return offset + size; }
  auto operator<=>(const ByteRange&) const = default;
};

/// Sorts `ranges`, drops empty ones, and joins those at most `max_gap_bytes` apart.
std::vector<ByteRange> coalesce_ranges(std::vector<ByteRange> ranges, uint64_t max_gap_bytes = 0);

/// A reference-counted byte array; copies and slices share the storage. At least kPaddingBytes
/// after the end are readable, so that vector loads need no tail loop.
class Buffer {
 public:
  static constexpr size_t kPaddingBytes = 128;

  Buffer() = default;
  /// `storage` includes the padding.
  Buffer(std::shared_ptr<uint8_t> storage, size_t size_bytes)
      : storage_(std::move(storage)), size_(size_bytes) {}
  /// The content is uninitialized. `alignment_bytes` is at most 4,096.
  static Buffer allocate(size_t size_bytes, size_t alignment_bytes = 64);
  /// As allocate(), for a short-lived buffer: from 128 KiB on it reuses recently released memory,
  /// which costs no page faults. While it lives it may keep two huge pages resident, so do not
  /// cache it.
  static Buffer allocate_recycled(size_t size_bytes, size_t alignment_bytes = 64);
  static Buffer copy_from(ByteSpan bytes);

  uint8_t* data() const { return storage_.get(); }
  size_t size() const { return size_; }
  bool empty() const { return size_ == 0; }
  uint8_t* begin() const { return data(); }
  uint8_t* end() const { return data() + size_; }
  MutableByteSpan get_span() const { return {data(), size_}; }

  Buffer get_slice(size_t offset, size_t size_bytes) const {
    FIDELIS_CHECK(offset <= size_ && size_bytes <= size_ - offset);
    return {std::shared_ptr<uint8_t>(storage_, data() + offset), size_bytes};
  }

 private:
  std::shared_ptr<uint8_t> storage_;
  size_t size_ = 0;
};

/// The parts of one chunk that have been read. Not thread-safe while fragments are added.
class ChunkFragments {
 public:
  ChunkFragments() = default;
  explicit ChunkFragments(Buffer whole_chunk) { add_fragment(0, std::move(whole_chunk)); }

  /// Fragments may overlap and may be added in any order.
  void add_fragment(uint64_t offset, Buffer bytes);
  /// Returns the address of `range`, or nullptr unless one fragment contains all of it.
  const uint8_t* find_range(ByteRange range) const;

 private:
  struct Fragment {
    uint64_t offset;
    Buffer bytes;
  };
  /// Sorted by offset; none contains another.
  std::vector<Fragment> fragments_;
};

}  // namespace fidelis
