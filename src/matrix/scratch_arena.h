#pragma once

#include <algorithm>
#include <vector>

#include "base/bytes.h"

namespace fidelis {

/// Temporary memory that is reused from row to row. Not thread-safe.
class ScratchArena {
 public:
  /// Returns uninitialized bytes that are followed by Buffer::kPaddingBytes of their own.
  uint8_t* allocate_bytes(size_t size_bytes) {
    size_bytes += Buffer::kPaddingBytes;
    if (size_bytes > buffer_.size() - used_size_) {
      full_buffers_.push_back(buffer_);
      buffer_ = Buffer::allocate_recycled(std::max(size_bytes, 2 * buffer_.size()));
      used_size_ = 0;
    }
    used_size_ += size_bytes;
    return buffer_.data() + used_size_ - size_bytes;
  }

  /// Invalidates every allocation.
  void release_bytes() {
    full_buffers_.clear();
    used_size_ = 0;
  }

 private:
  Buffer buffer_;
  size_t used_size_ = 0;
  std::vector<Buffer> full_buffers_;
};

}  // namespace fidelis
