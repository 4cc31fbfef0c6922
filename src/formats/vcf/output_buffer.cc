#include "formats/vcf/output_buffer.h"

#include <algorithm>

namespace fidelis {

std::vector<ByteSpan> OutputBuffer::list_segments() const {
  std::vector<ByteSpan> segments;
  segments.reserve(2 * references_.size() + 1);
  size_t offset = 0;
  const auto add_copied_segment = [&](size_t end) {
    if (end > offset) segments.emplace_back(storage_.data() + offset, end - offset);
    offset = end;
  };
  for (const Reference& reference : references_) {
    add_copied_segment(reference.copied_offset);
    segments.push_back(reference.bytes);
  }
  add_copied_segment(copied_size_);
  return segments;
}

void OutputBuffer::grow_storage(size_t extra_bytes) {
  constexpr size_t kMinStorageBytes = 64 << 10;
  Buffer storage = Buffer::allocate_recycled(
      std::max({kMinStorageBytes, 2 * storage_.size(), copied_size_ + extra_bytes}));
  if (copied_size_ > 0) std::memcpy(storage.data(), storage_.data(), copied_size_);
  storage_ = std::move(storage);
}

}  // namespace fidelis
