#pragma once

#include <algorithm>
#include <span>
#include <vector>

#include "base/byte_io.h"
#include "base/result.h"
#include "codec/simd/plane.h"

/// The encodings from which the columns of a site page are built. Each read_ function reverses the
/// append_ function of the same name, and returns kCorruption for invalid bytes. Call it within a
/// codec::ScratchScope.
namespace fidelis {

Error make_site_corruption_error(std::string_view part);

/// An uninitialized array in the thread's scratch memory, which is likely to be in the cache.
/// codec::Plane's slack follows it.
template <typename T>
class ScratchArray {
 public:
  ScratchArray() = default;
  explicit ScratchArray(size_t size) : plane_(size), size_(size) {}

  T* data() const { return plane_.data(); }
  size_t size() const { return size_; }
  T* begin() const { return data(); }
  T* end() const { return data() + size_; }
  T& operator[](size_t index) const { return plane_[index]; }
  std::span<T> get_span() const { return {data(), size_}; }
  /// `size` is at most the current size.
  void truncate_elements(size_t size) { size_ = size; }

 private:
  codec::Plane<T> plane_;
  size_t size_ = 0;
};

/// Returns kCorruption unless `reader` has read exactly its bytes.
Status check_column_end(const ByteReader& reader);

/// Fills `output`, whose size is a multiple of that of `pattern`, with copies of it.
inline void repeat_bytes(ByteSpan pattern, MutableByteSpan output) {
  if (output.empty()) return;
  std::memcpy(output.data(), pattern.data(), pattern.size());
  for (size_t filled = pattern.size(); filled < output.size(); filled *= 2)
    std::memcpy(&output[filled], output.data(), std::min(filled, output.size() - filled));
}

/// A byte string after its size as a varint.
inline void append_sized_bytes(Bytes& output, ByteSpan bytes) {
  append_varint(output, bytes.size());
  append_bytes(output, bytes);
}
inline ByteSpan read_sized_bytes(ByteReader& reader) {
  return reader.read_bytes(reader.read_varint());
}

/// A zstd frame's overhead leaves nothing to gain below this size.
constexpr size_t kMinCompressedStreamBytes = 24;

/// A byte string, compressed where that saves enough to be worth the decoding.
void append_stream(Bytes& output, ByteSpan bytes,
                   size_t min_compressed_bytes = kMinCompressedStreamBytes);
Result<ScratchArray<uint8_t>> read_stream(ByteReader& reader, size_t max_size_bytes);
inline void skip_stream(ByteReader& reader) { reader.read_bytes(reader.read_varint() / 2); }
Result<ScratchArray<uint8_t>> read_exact_stream(ByteReader& reader, size_t size_bytes);

/// Unsigned integers of 16, 32 or 64 bits: as one stream per byte position, or as the most frequent
/// value and a list of the others.
template <typename T>
void append_integers(Bytes& output, const std::vector<T>& values);
template <typename T>
Result<ScratchArray<T>> read_integers(ByteReader& reader, size_t count);

}  // namespace fidelis
