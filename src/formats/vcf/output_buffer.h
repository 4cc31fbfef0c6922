#pragma once

#include <cstring>
#include <map>
#include <string_view>
#include <vector>

#include "base/byte_io.h"
#include "base/bytes.h"
#include "codec/short_copy.h"

namespace fidelis {

/// `output` has a multiple of the size of `pattern`.
void fill_repetitions(ByteSpan pattern, MutableByteSpan output);

/// A sequence of output bytes. Small pieces are copied; large ones may stay where they were
/// decoded and reach the kernel through writev(2). Not thread-safe.
class OutputBuffer {
 public:
  /// Below this size a copy costs less than another iovec.
  static constexpr size_t kMinReferenceBytes = 1024;
  /// Below this size, repeated bytes are not worth a BGZF block of their own.
  static constexpr size_t kMinRepetitionBytes = 16 << 10;
  /// Of a Piece with a period, which then fits a BGZF block.
  static constexpr size_t kMaxPeriodicBytes = 0xff00;

  struct Piece {
    ByteSpan bytes;
    /// If not zero, `bytes` are repetitions of a pattern of this size.
    size_t period = 0;
  };

  /// Returns the address of at least `size_bytes` writable bytes at the end. They join the
  /// sequence with commit_bytes(). Invalidates earlier addresses.
  uint8_t* reserve_bytes(size_t size_bytes) {
    if (size_bytes > storage_.size() - copied_size_) [[unlikely]] {
      grow_storage(size_bytes);
    }
    return storage_.data() + copied_size_;
  }
  /// Appends the reserved bytes that precede `end`.
  void commit_bytes(const uint8_t* end) { copied_size_ = end - storage_.data(); }

  void append_bytes(ByteSpan bytes) {
    commit_bytes(copy_bytes(bytes, reserve_bytes(bytes.size())));
  }
  void append_text(std::string_view text) { append_bytes(view_as_bytes(text)); }

  /// As append_bytes(), but may keep the address: `bytes` must outlive this object, which
  /// retain_buffer() can ensure.
  void append_reference(ByteSpan bytes) {
    if (bytes.size() < kMinReferenceBytes) return append_bytes(bytes);
    references_.push_back({copied_size_, {bytes}});
  }
  /// Appends `count` copies of `pattern`, in memory that does not grow with `count`. Which bytes
  /// become pieces with a period depends only on the arguments.
  void append_repetitions(ByteSpan pattern, size_t count);
  /// Appends a piece of another buffer, with its period. Without `copies_bytes`, it is a reference.
  void append_piece(Piece piece, bool copies_bytes);
  void retain_buffer(Buffer buffer) { retained_buffers_.push_back(std::move(buffer)); }

  bool has_references() const { return !references_.empty(); }
  size_t get_copied_size() const { return copied_size_; }
  /// Returns the sequence as non-empty pieces, valid until the next change.
  std::vector<Piece> list_pieces() const;
  /// The bytes of list_pieces().
  std::vector<ByteSpan> list_spans() const;

 private:
  struct Reference {
    /// The number of copied bytes that precede it.
    size_t copied_offset;
    Piece piece;
  };

  void grow_storage(size_t extra_bytes);
  /// Returns up to kMaxPeriodicBytes of repetitions of `pattern`, which this object retains.
  ByteSpan share_repetitions(ByteSpan pattern, size_t size_bytes);

  Buffer storage_;
  size_t copied_size_ = 0;
  std::vector<Reference> references_;
  std::vector<Buffer> retained_buffers_;
  /// The longest repetition of each pattern. Keys and values point into `retained_buffers_`.
  std::map<std::string_view, ByteSpan> repetitions_;
};

}  // namespace fidelis
