#include "formats/vcf/output_buffer.h"

#include <algorithm>

namespace fidelis {

std::vector<ByteSpan> OutputBuffer::list_spans() const {
  std::vector<ByteSpan> spans;
  spans.reserve(2 * references_.size() + 1);
  size_t offset = 0;
  const auto add_copied_span = [&](size_t end) {
    if (end > offset) spans.emplace_back(storage_.data() + offset, end - offset);
    offset = end;
  };
  for (const Reference& reference : references_) {
    add_copied_span(reference.copied_offset);
    spans.push_back(reference.bytes);
  }
  add_copied_span(copied_size_);
  return spans;
}

void OutputBuffer::grow_storage(size_t extra_bytes) {
  constexpr size_t kMinStorageBytes = 64 << 10;
  Buffer storage = Buffer::allocate_recycled(
      std::max({kMinStorageBytes, 2 * storage_.size(), copied_size_ + extra_bytes}));
  if (copied_size_ > 0) std::memcpy(storage.data(), storage_.data(), copied_size_);
  storage_ = std::move(storage);
}

}  // namespace fidelis
